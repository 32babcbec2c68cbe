# Bug 323: a full table of headers evicts the one that a read has just posted

**Found by** a language model that wrote none of the code, testing stored data.

**Symptom.** After 262,144 blocks, each live header cut an archive's read of an older witness.

**Cause.** The lowest header was evicted.

**Fix.** The header with the oldest post is evicted, and none whose body is held.

**Cost.** An index entry for each header without a body. An archive keeps a header for each witness.

**Test.** `full_table_evicts_the_oldest_post_and_no_header_of_a_held_body` in `crates/commitment-store/tests/rules/stored_headers.rs`.
