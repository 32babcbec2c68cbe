# Never losing what was confirmed

Runs against real relays of `d7c1c22` lost confirmed witnesses, verdicts and a signing record. Figures are from one
virtual machine (32 cores, AMD EPYC, ext4) that other jobs shared.

## A failed fsync

After one EIO, later publishes returned 200, yet the signing record was damaged in 8 of 30 remounts. Linux marks the
pages of a failed writeback clean. redb reopened the file, found the failed commit intact in the page cache, and built on
pages that the disk never got.

| Option | Verdict |
|---|---|
| Exit, as PostgreSQL does | Not tried. The next process sees the same cached pages, and redb has no log to replay over them. |
| `posix_fadvise(DONTNEED)` before reopening | Not tried. It is one call, but only advice, and its failure is silent. |
| **Copy the rows into a new file and rename it, at every start and after every error** | 0 of 30 remounts damaged |

The old file is read through a copy in memory, because redb writes to whatever it opens. That gave three things for free:
`config check` can verify a record without changing it, a record on a read-only mount can be imported, and a removed
directory is rebuilt from the open descriptor. The price is room for a second copy, and time: with 30,000 commitments and
bodies the API answered after 2.06, 2.21 and 2.33 s, against 1.71, 1.75 and 1.86 s in alternating starts of `d7c1c22`.

A failed commit may still be in the old file, so its undo is applied to the copy. Without it, a verdict that failed and was
then withdrawn would return: the queue cancels a write against its removal.

Wrong guess: that redb holds `flock` on its file, which would reveal a process whose lock file was deleted. The test failed.
It holds byte-range locks, so the check is `F_OFD_GETLK`.

## Own witnesses after a damaged store

The core deleted bodies that no commitment claimed. The options were to publish each one again at the start, which reads
every body and floods old blocks as live ones, or to put the commitments back into the stored state. The second costs
nothing: a body's name has the commitment's hash, and chunks are verified when read.

The signing record was to be the source. But with a separate signer it is on another host, which may be down. So an own body
now ends with its 176-byte announcement. Older readers ignore the trailer, and older files fall back on the signing record.

The cache also no longer obeys a removal of an own body above finality. Any read error used to delete it, even EACCES. It now
stops serving the body, verifies it again, and lets only a new own copy replace it. Reading the code found two more losses: after a
crash a newer cached copy replaced the own one, and a body that was fetched again became evictable.

## Stalled finality

The cap of 4 GiB evicted confirmed witnesses. Any fixed cap that refuses instead would stop a producer whose disk has room, so
the default limit is the disk, and `unfinalized_limit_mib` is for disks that are shared. The check precedes the signature. On a
`tmpfs` of 200 MiB with witnesses of 10 MiB, the warning came at the 9th, the 18th was refused, and all 17 were readable after SIGKILL.
Of 75 witnesses of 60 MiB with a cache of 256 MiB, `d7c1c22` kept 67, and this design all.
Pinned bodies have their own index, because the search for a victim walked over all of them at each write.

A file system that reports 0 blocks counted as full. It now counts as unknown; on `ramfs` 22 of 22 bodies were cached.

## One key under two names

The record was beside the configured path, so two links gave two records. It is now beside the resolved file, and a record beside
the link is merged in at each start. Hard links and differing record directories escape that, so the key file is locked too. `flock`
would have stopped one key from serving two chains, which worked before, and a read-only descriptor cannot take a write lock on a
range. Each process takes a read lock on its chain's byte and then asks whether anyone else has one. Two hard links that are used one
after the other still have two records.

## Responses before their data

Of the calls that change state, only the verdict did not wait for its fsync. Evidence was also listed and streamed before it was
durable, so a crash could give a client's cursor to another item. Both now wait.

## Rollback

The reset is an offline command. An API call would let a relay lower the floor of a remote signer, and so get a second signature. A start also
catches up on the reopened heights with no new code.
