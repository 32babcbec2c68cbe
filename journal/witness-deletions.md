# One function decides each deletion of a witness

## Problem

Testers of 0.5.0 lost witnesses in 14 ways ([bugs 293](bugs/bug-293-lost-store-deletes-witnesses.md) to 301). Each place that deleted files had to exempt an archive by itself.
The core's one action, `DeleteBody`, stood for a failed read, an expiry, a pruned commitment and an unknown one.

## Design

`permit_deletion` takes the role, whether the body is pinned, and a reason. It alone returns the `Permit` that can unlink a file.

| Reason | Cache | Role unknown | Archive |
|---|---|---|---|
| Replaced by a durable, verified copy | yes | yes | yes |
| A duplicate, or a conflicting own file, at the start | yes | yes | no |
| The disk is full | unless pinned | unless pinned | no |
| Over the cap, expired, commitment removed, or damaged | unless pinned | no | no |

The core only releases a body, with its reason. If the file stays, the disk cache reports it as stored again. A read error and an unknown commitment have no reason.

| Option | Verdict |
|---|---|
| No eviction for a full disk while the role is unknown | Not built. A relay that cannot write its store never catches up, and so never learns its role |
| The stored roster decides the role at the start | Only for "archive". A relay that was down may have missed the roster that makes it one |
| A replaced choice deletes nothing either | Not built. A start restores commitments from files, and would restore the side that a pin has replaced. An archive keeps both, and takes the newer |
| An unnamed reserve for an archive's store, as for publishes | Not built. Another program could take its bytes while the relay is stopped |
| Skip files with several hard links in an eviction | Not built. It misses snapshots of btrfs and ZFS. The gain in `statvfs` shows both |
| A futile eviction ends all evictions | Not built. A program that refills the disk looks the same, and the producer would stop for good. One write's size a minute is a thirtieth of the normal turnover |
| Any `state.redb` behind its lock file counts as a copy | Landed, and narrowed to real copies. It took a damaged newest commit for a restore, and hid the warning about the disk |

## The start

One machine with a load average of 50 to 130 on 32 cores, a RAM disk, and witnesses of 100 bytes. Each figure is the median of three starts; the releases did not alternate.
The wall time was up to eight times the CPU time. Memory excludes the memory cache.

| Witnesses, headers | Release | CPU time | Peak | Afterwards |
|---|---|--:|--:|--:|
| 130,000, 130,000 | 0.5.0 | 3.3 s | 301 MiB | 147 MiB |
| | now | 4.2 s | 303 MiB | 174 MiB |
| | now, from the files alone (one start) | 3.6 s | 144 MiB | 137 MiB |
| 1,300,000, 262,144 | 0.5.0 | 24.8 s | 2,167 MiB | 1,137 MiB |
| | now | 35.9 s | 2,170 MiB | 1,192 MiB |
| | now, from the files alone (one start) | 34.5 s | 1,178 MiB | 1,145 MiB |
| 1,300,000, 1,300,000 | now | 43.7 s | 3,616 MiB | 1,527 MiB |

The start got slower by a `stat` and a hash for each file, and by the archive's own accounting. The profile is flat: no symbol has over a ninth of it.
Restored commitments first went through the queue of records in one commit, which took 500 MiB at 130,000 witnesses and kept it. Batches of 8,192 take 144 MiB.
A search for the newest own file also walked the whole index under its lock every 5 s, and now has a set of its own.

**The growth is still linear.** The peak is the copy of `state.redb` in memory, plus its rows. A backend that reads the file on demand would save about half of it. It was not built:
it turns one sequential read into random ones, and redb would parse pages that it has not verified. A real bound needs final commitments and headers to stay on disk, outside the core's tables.

## The randomized test

`crates/relay/tests/node/archive_model.rs` runs a producer, a relay with a retention and two archives as processes, through 150 steps for each seed.
0.5.0 failed all of the seeds 1 to 6: five for a false count of 0, and one for a deleted file. The present code passed the seeds 1 to 12.
Its chains stay below 100 blocks, so the limits of 1,024 and 65,536 heights need the other tests.

## Wrong guesses

- **That an import with a signature shows the deleted repair.** The first test passed on 0.5.0, because a restarted relay prunes nothing until finality moves.
- **That a warning's reserve is the cheapest source of space.** It frees no inode ([bug 308](bugs/bug-308-no-eviction-for-an-inode.md)).
