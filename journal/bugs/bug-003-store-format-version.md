# Bug 3: Going back one release deleted every witness

Found by a language model testing the operator's procedures.

**Symptom.** After one start of `9b6254a`, `d7c1c22` renamed `state.redb` as damaged and deleted all body files, own ones included.

**Cause.** New kinds of record were written under format version 1, and a record that could not be decoded counted as damage.

**Fix.** The format version is 2, which both earlier releases refuse. Version 1 is converted at the start, in the copy that every
start makes. Checksums alone decide what is damage. An intact row that cannot be decoded stops the start, and rows are decoded before
the file is copied, so it stays unchanged.

**Cost.** After the first start, the data directory and the signing records cannot be used with an earlier release.

**Tests.** `crates/relay/tests/node/store_formats.rs`. The two `opens_stores_of_format_1` tests in `durability.rs` open the data
directory and the signing record as each release wrote them.
