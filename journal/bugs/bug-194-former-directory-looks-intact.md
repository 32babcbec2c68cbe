# Bug 194: a data directory that a migration had left behind looked intact

**Found by** a language model testing the second fix of [bug 12](bug-012-private-peers-not-awaited.md) on real processes.

**Symptom.** Two of three nodes moved to a new volume, and later started without its mount. They made each other ready, and one delivered the other
side of a block that it had delivered before.

**Cause.** The former `state.redb` still had its own inode, and the start marker was empty.

**Fix.** Each start writes the store's sequence number to the marker. A store with a lower number counts as a copy, also in `finality reset`.
A store that replaces a lost one skips 2^36 numbers, so the lost one is lower whatever it had committed.

**Cost.** Two fsyncs at the start. A read-only key directory has no marker, and remains part of bug 12.

**Test.** `recognizes_a_former_directory_after_a_start_with_another` in `crates/relay/tests/node/restored_stores.rs`.
