# Bug 308: The first publish after finality found no inode

**Found by** a language model that wrote none of the code, in the final check of 0.5.0.

**Symptom.** Without free inodes, it got an unsigned 507, although final witnesses could be evicted.

**Cause.** All four rounds released parts of the reserve, which frees no inode.

**Fix.** A round that releases the reserve does not count. A btrfs quota can still refuse a publish that a repeat stores, because released blocks count until its next transaction.

**Cost.** None.

**Test.** `first_publish_after_finality_evicts_for_an_inode` in `crates/relay/tests/node/disk_quotas.rs`.
