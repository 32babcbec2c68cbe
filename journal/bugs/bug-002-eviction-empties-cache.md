# Bug 2: On XFS, one eviction deleted much or all of the disk cache

Found by two language models, one testing storage and one testing file systems.

**Symptom.** On a volume smaller than `disk_cache_mib`, one write removed all 19 files and then failed, with 897 of 1,000 MiB free.

**Cause.** The cache called `statvfs` after each `unlink`, and evicted until it showed room. XFS and btrfs free blocks in the background.

**Fix.** A write measures once, derives what all bodies may occupy, and evicts by counting bytes. Measuring once is not enough: the
next write would see the same deficit plus its own, and evict for it again. So the limit falls only as far as needed to keep half of
the reserve. If a write would leave less than a quarter of the reserve, it waits up to 0.5 s for the freed blocks, and a cached body
is then refused. That covers snapshots, under which a removal frees nothing.

**Cost.** When another program fills the volume, 128 MiB instead of 256 stay free for commitments.

**Test.** `evicts_one_body_per_write_if_removed_files_are_freed_late` in `crates/relay/src/storage/body_cache.rs`.
