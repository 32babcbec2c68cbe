# Bug 293: A lost store deleted intact witnesses

**Found by** a language model that wrote none of the code, testing storage and operations.

**Symptom.** After a damaged `state.redb`, a relay with `retention_blocks` deleted all 190 final witnesses at readiness. An archive deleted 20 only copies when finality passed them during catch-up, and could not serve what it kept.

**Cause.** The core deleted each stored body without a commitment at readiness, and for each dropped tentative choice. Only the first path exempted archives. Only own files had their announcement.

**Fix.** Readiness deletes nothing, and a dropped tentative choice is `Output::Withdrawn`, which leaves the file. Each file ends with its announcement, and a start restores missing commitments from those. See [deletions](../witness-deletions.md).

**Cost.** A file without a commitment stays until it is evicted. Each file of an earlier release is appended to once, with an fsync.

**Test.** `files_alone_restore_a_relay_that_has_lost_its_store` and `lost_store_deletes_no_file_of_an_earlier_release` in `crates/relay/tests/node/archive_files.rs`, and `appends_the_announcement_to_a_file_of_an_earlier_release` in `crates/body-store/tests/body_queue.rs`.
