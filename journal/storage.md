# Storage

Except for the power losses, all figures are from one machine: a virtual machine with 32 cores (AMD EPYC), ext4 on a virtio disk, shared
with other jobs.

## Problem

No node serves a block before its commitment is on disk, so one fsync is on the path of every block. The
store must also notice damage, because a lost commitment lets a conflicting one in. And each node writes
60 MiB every 2 s to the same disk, for readers that may never come.

## The record store

300 commits of one 250-byte record each, the three stores in turn. Then 300 trials each of one flipped bit
in the files that a killed process leaves, aimed at file and page headers.

| Store | Median | 90th percentile | Flips: harmless | reported | **silent loss** |
|---|---|---|---|---|---|
| Preallocated file and `fdatasync` (the floor) | 0.15 ms | 0.24 ms | | | |
| SQLite, WAL, `synchronous=FULL` | 0.20 ms | 0.40 ms | 180 | 24 | 96 |
| redb with its integrity check | 0.30 ms | 0.47 ms | 126 | 89 | 85 |

The expectation was that redb would panic on damaged files and SQLite would report them. Neither crashed,
and both lost data silently: no store can tell a damaged newest commit from an interrupted one. A log of our
own would have had the same flaw.

The fix needs a second fact that says how far the store got. After each fsync the commit's sequence number
is written to the lock file, without an fsync. It can lag after a power loss but never lead, so it raises no
false alarm and costs no time. With it, each of the 120 flips of the unit test is harmless or reported.
In 10 minutes of random damage (1.4 million files with up to five altered bytes, a tenth also resized), none lost
a record silently. One hit a debug assertion in redb, which release builds omit; tests now build redb without them.

redb was chosen. It checksums every page, which SQLite would have needed added per row, and it is Rust.
The 0.1 ms is not noticeable.

After a failed write redb refuses all further use, so the store reopens it on each retry. A full `tmpfs`
and `RLIMIT_FSIZE` both recover without a restart.

## Writing bodies

CPU per 60 MiB block of the thread that writes cached bodies; 8 nodes on loopback, three alternating runs.

| Write | ms per block |
|---|---|
| Through the page cache | 128, 138, 106 |
| **`O_DIRECT` from the chunk buffers** | 5.0, 6.4, 5.8 |

Most of the buffered cost is the first touch of new page cache pages, which is slow in a virtual machine
(`daemon-cpu.md`). With 32 nodes whose small caches reused pages it was 29 to 44 ms. Direct I/O needs aligned
memory, so a frame is placed at the end of its buffer: the chunk is its last field and lands on a sector
boundary with no copy.

## Direct writes delayed the fsync

With 32 relays on one disk, a block's writes take most of the 2 s. Once a block was late, its writes ran
into the next one and kept it late too. The distribution of 384 record fsyncs per run, with a block every
1.5 s; three alternating runs:

| Cache writer | Over 25 ms | Over 50 ms | Median key number (ms) |
|---|---|---|---|
| 2 MiB writes, back to back | 196, 319, 320 | 160, 285, 261 | 2041, 638, 693 |
| **1 MiB writes, paused during each commit and for 30 ms after** | 9, 9, 0 | 0, 0, 0 | 601, 719, 334 |

The two changes were not measured separately. The key number is mostly noise from other jobs.

Tried and dropped: an `fdatasync` after each cached body, so that the next commit would have no device cache
to flush. On a loop device it changed nothing measurable (2 nodes, two runs each), and with 32 relays 32 of
384 fsyncs were over 50 ms again (one run).

## A file that is damaged in the middle

A response's status is sent before its last chunk is read. Verifying only while sending would turn a damaged
file into a 200 that breaks off. So a plain read verifies the whole file first and again while sending, which
hashes a cold body twice. A streamed read skips the first pass. In both cases a response that meets damage
continues with chunks from peers.

## Real power losses

SIGKILL keeps the page cache, so it says nothing about fsync. Seven virtual machines (1 or 2 AMD EPYC cores,
Linux 7.3, ext4 on a loop device) had their programs killed and their unsynced writes dropped at random
moments, 2 to 18 s apart. On six of them, at commit `ef3a0d3`, nothing was lost
in 200 power losses of a host, 174 of them with all hosts at once.

| Disk | Power losses of a host | Commitments checked | Witnesses checked | Signatures checked | Lost |
|---|---|---|---|---|---|
| Uncapped | 122 | 15,286 | 2,777 | 1,338 | 0 |
| 100 operations and 30 MiB a second | 78 | 4,424 | 718 | 773 | 0 |

An item is checked after every power loss until it is final. The test cannot tear a 4 KiB block or
reorder writes within a device.

Two things would have hidden a loss. Peers restore commitments and bodies within a second, so the relay is
checked without any. And a 409 can come from the commitment store, so the signing record is checked by a relay
whose data directory is empty. It must refuse every height that was acknowledged or that any node accepted.

To show that the checks can fail, `LD_PRELOAD` made `fsync` and `fdatasync` return at once for one kind of file:

| Not synced | Power losses | Result |
|---|---|---|
| Bodies | 3 | 109 of 109 witnesses lost; commitments and signatures intact |
| `state.redb`, on two hosts | 3 each | the store was set aside every time; 625 commitments, the schedule and finality lost |
| The signing record, from its creation | 3 | the relay refused to start |
| The signing record, after its creation | 18 | other bytes were signed in 326 of 353 probes |

The seventh machine created stores in a loop, and found a bug. redb writes a new file's header, syncs, and only
then writes the magic number. After a power loss in between, it takes the file for foreign. For `state.redb`
that is a false warning, but a producer refused to start until someone deleted its signing record, which is
the one file that operators are told to keep. A database is now created under another name and renamed.

| First starts in a loop | Power losses | Left unable to start |
|---|---|---|
| In place, uncapped disk | 17 | 0 |
| In place, 100 operations a second | 4 | 1, and at all 9 later starts |
| **Renamed**, 100 operations a second | 72 | 0 |

The window is two fsyncs, which is why only the slow disk showed it.
