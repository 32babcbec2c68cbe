# Bug 310: blocks reserved for root stop the eviction

**Found by** a language model that wrote none of the code, testing the changes to storage and archives.

**Symptom.** After a root process had filled an ext4 volume, a relay of another user did not start, or refused publishes for over 60 s beside 355 evictable witnesses.
No release had this.

**Cause.** The test for a futile eviction compared `f_bavail`, which stays 0 until the 5% for root are free.

**Fix.** It compares `f_bfree`. A start also no longer judges by a file without blocks.

**Cost.** One `stat` for each file that a start evicts.

**Test.** `gain_within_the_blocks_reserved_for_root_counts` in `crates/body-store/src/disk_space.rs`. The file without blocks has no test.
