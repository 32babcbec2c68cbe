# Bug 301: Confirmed imports were deleted

**Found by** a language model that wrote none of the code, testing storage.

**Symptom.** Imports over damaged or missing files far below finality returned 200, and were deleted. An emptied relay confirmed 100 imports and kept 10. With `disk_cache_mib = 0`, the error was retryable.

**Cause.** The import reported the old file as lost, which pruned the commitment, and the core deleted the new file for lacking one. The retention counted from the highest stored witness, which each import raised.

**Fix.** The import replaces the file without that report, and the core deletes nothing when a body is stored. The refusal counts from finality, and covers the cap. A concurrent write from peers no longer replaces the synced file.

**Cost.** Under a finality that is wrongly high, imports below it are refused.

**Test.** `import_that_repairs_a_file_far_below_finality_stays` and `import_that_the_configuration_would_remove_is_refused` in `crates/relay/tests/node/archive_files.rs`.
