# No record, no signature

## Problem

Release 0.4.0 created a signing record whenever a key had none, and guessed from the files around the key whether that was safe: it merged
every neighboring record before each signature, and compared generations with a `.location` file and an extended attribute. A bare copy of a key
equals a key that has never signed, so the guess had to fail ([15](bugs/bug-015-signing-record-tied-to-path.md),
[225](bugs/bug-225-second-wiped-node-reopens-final-height.md)). It also stopped keys beside another key's unreadable file
([141](bugs/bug-141-unreadable-neighboring-record.md)). A container with read-only keys that lost its volume signed a second witness under default settings.

## Decision

A key signs only with the *active* record at one configured path, in the inode to which it was written. Everything else is "no record": the key
refuses, and the relay still relays. The operator supplies the one fact that no file has, a height above everything that the key has signed.

The record has no finality any more. It refuses below `min_height`, which an import can correct, and at or below `pruned_height`, which nothing lowers
because those rows are gone. So a rollback touches no record, and a signer needs no epoch.

The check against known commitments stays, because a record can be a snapshot and `--min-height` can be wrong. Readiness runs that same check for the
next height, where it used to remember the last refused publish ([288](bugs/bug-288-ready-after-refusal-at-unrecorded-tip.md)). With a signer, that is at most one call a second for each
height, and only if a commitment is known at or above it, or the chain has passed it.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| A new key's first start | `KEYFILE.unused`, which names its own inode. It is removed before the record is created | Always importing breaks every first start. An extended attribute cannot be removed from a key with mode 0400. Creating the record first lets a crash leave both |
| A marker in a read-only directory | No record, and the import fails until the marker is deleted | Ignoring it: a later start with a writable directory would create a second, empty record |
| The record's name | Unchanged | Naming it after the public key would survive a rename of the key file. But the conversion would take two steps, and 0.3.0 would not see the file and sign with an empty one |
| The source after an export | Inactive before the file becomes usable. Its rows stay | Deleting it loses the rows if the file is lost |
| One file imported twice | The import marks the file first. An inactive record takes only a later export | EIP-3076 leaves this to the operator. Always requiring `--min-height` makes the file pointless. A nonce from the target would also cover copies of the file, but needs a third command |
| Import into a running process | Only while the key has no record, because it then holds no lock | Merging into a live record was most of the old code |
| A record that is overwritten while in use | No signatures until it is deleted, and then rewritten from memory | The guard around redb's writes (114 lines) kept such a file intact for a merge. Without merging, every outcome is the whole record, a copy, or damage |
| Which earlier record converts by itself | Only the one at the configured path, and no copy | The highest generation anywhere: after the loss of a volume, that is a leftover beside a read-only key, which cannot be retired |

The conversion closes the final heights below the record's first entry, because 0.4.0 let operators give up a record, and only its finality then covered the earlier blocks.

## Holes found while writing it

- **Hard links.** Each start writes a new file, so a `cp -al` backup keeps the former inode, and with it a valid hash. A start now empties the former
  file if it still has a name. Removing the marker does the same.
- **A move while in use.** Rewriting a missing record from memory would leave the moved file as a valid but outdated original. Only a removed file is rewritten.
- **Container images.** A layer is a former upper directory, so every container of an image sees the original inode and birth time. Opening the file for writing
  first copies it up, which changes the birth time.
- **A second key in one file** would have rewritten a copy as an original. One row names the only key that the file is active for.
- **A new key under 0.4.0** keeps its marker. That release's `.location` file voided the marker, but a language model testing the rules deleted it along with the
  record, and got a second signature. The key file's extended attribute now voids it too. A read-only key has neither trace, so the changelog says to delete the marker.
- The first `key export` failed against its own lock, because it loaded one database twice. A unit test found that.

## What identifies a file

| | `st_dev` | Inode number | Birth time | Generation |
|---|---|---|---|---|
| ext4, XFS | follows the device's number | kept, and reused after a removal | kept | kept |
| btrfs | anonymous, assigned at each mount | kept, also by a snapshot | kept, also by a snapshot | kept |
| overlayfs, a regular file | varies with the layers | the upper file's, or after a copy-up the lower file's | that of the file that has the data | not offered |

The overlayfs row is from `Documentation/filesystems/overlayfs.rst` and `ovl_getattr`. The record uses the inode number, the birth time, and the subvolume ID that `btrfs_getattr` reports from Linux 6.10.
Without that ID, a test signed twice from a btrfs snapshot.
Before the commit "btrfs: populate otime when logging an inode item" (Linux 6.17, and stable releases), log replay lost the birth time. There a power loss
costs an import, and no safety.

`tests/test_file_systems.py` passes on Linux 7.3 for all four file systems: remounts, the image of a mounted file system on another loop device, a restored
archive, btrfs snapshots, and overlay mounts with and without `xino` and a common file system. No real reboot or container engine was used.

## Checks with the binary of 0.4.0

One machine, real processes.

- All four pairs of relay and signer sign, repeat and refuse conflicts. A relay of 0.4.0 shows a new signer's refusal with its command.
- The conversion of three records was killed at each of 98 calls of `rename`, `fsync`, `fdatasync`, `unlink`, `ftruncate` and `pwrite64`. After every other kill,
  0.4.0 ran first, and either refused to start or had every row. The new release always had every row, without an import. Afterwards neither release signed
  once the record was deleted, under either setting of `signing_record_directory`.

The `interchange` fuzz target ran 1.2 million inputs without a finding.

## What remains

No input distinguishes these from a correct state, so they are the fault model:

- A snapshot of the disk, restored without the documented removal of the record, while no reachable peer holds a later block. Format 1 has no inode hash, so
  the same holds for a restored copy of it.
- A `--min-height` that is too low, or two imports on two hosts, while no reachable peer holds the block.
- A copy of an exported file from before its import, and a new key that is used on another host while its marker remains.

A crash between the removal of the marker and the creation of the record costs one import. Kills at each write of a first start hit that window at 18 of 47 points.
Adopting a record that was written before the removal would be unsafe: a start with another record directory may have taken the marker in between. [Bug 418](bugs/bug-418-killed-first-start-needs-import.md) closes that window.

## Cost

The rules of a running key took 1,121 lines with their unit tests. They now take 652, with 85 lines of unit tests and 73 for the marker. The conversion takes 281,
and import and export 287, so the total has grown. A signature no longer lists directories.

## A snapshot, and a validator that knows the block

A restored record signs again only if the publishing relay has none of three things: the block's commitment, a later commitment of the key that the record lacks, or a root in the block's header.
Catch-up supplies the first two whenever a peer holds one. The third had a hole: `Session` resent only the roots that it had read, and a producer need not read its own block. With one node whose files were
written back into their inodes, a second publish was signed although the same session had the first commitment in its hands. A publish now records its root like a read. Before the header is posted, the relay
cannot learn that root, so the session compares the hash itself, which it computes only for a repeated publish.

What remains is a signature that nobody outside the restored disk remembers. The relay's inputs then equal those of a run in which it never signed, and there it must sign. A resumed memory snapshot equals a
pause in the same way. A catch-up after each pause would narrow that case to a publish that precedes the detection, but would add a wait to every paused node, and was not built.
