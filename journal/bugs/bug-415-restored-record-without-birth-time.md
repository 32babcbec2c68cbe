# Bug 415: a restored signing record passed for the original without birth times

**Found by** a language model that wrote none of the code, testing the operator's tools on real processes.

**Symptom.** On ext4 with 128-byte inodes, a record that `tar` had restored got its former inode number in 2 or 3 of 12 attempts, and signed a second witness. `KEYFILE.unused` and `state.redb` had the same check.

**Cause.** A missing birth time was stored and compared as 0, so only the inode number counted.

**Fix.** Without a birth time, the identity has the inode's generation (`FS_IOC_GETVERSION`), which ext4 draws at random for each new inode.
A stored 0, from 0.5.0 or from a file system with neither, matches only while the file's change time is within 1 s of its modification time. An archiver sets the latter back, and cannot set the former.

| Rejected | Why |
|---|---|
| The file handle of `name_to_handle_at` | It would cover NFS. But FUSE builds it from a node ID that need not survive a remount, so an ordinary restart would need an import |
| Refusing every stored 0 | Each such key would need an import at the upgrade, and one on NFS or FUSE at each start |
| The change time of a second file that is never written | A restore of the record alone leaves that file intact |

**Cost.** With a stored 0, `chown` or `chmod` of the record makes it a copy. A copy that gets the same inode number and a new modification time still passes there, like one that is written into the same file.

**Tests.** `test_copy_with_the_same_inode_number_is_refused_without_birth_times` in `tests/test_file_systems.py`, and the unit test in `crates/relay/src/inode_identity.rs`.
