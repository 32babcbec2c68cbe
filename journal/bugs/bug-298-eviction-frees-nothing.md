# Bug 298: Eviction continued although it freed nothing

**Found by** a language model that wrote none of the code, testing storage.

**Symptom.** Under a snapshot, a start or the retries of one commit deleted every witness.

**Cause.** Only a single write of a body had a bound, and nothing checked the effect.

**Fix.** A round that gains no space in `statvfs`, or four without a successful write, pauses eviction for 1 to 60 s. Each later round takes only the size of its write. A start gives up after one file.

**Cost.** After a snapshot is removed, a full relay may wait up to a minute for space. Until then it still loses one write's size a minute.

**Test.** `eviction_stops_when_a_snapshot_keeps_the_blocks` in `crates/relay/tests/node/archive_files.rs`.
