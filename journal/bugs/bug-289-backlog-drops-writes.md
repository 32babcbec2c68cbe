# Bug 289: A backlog dropped witnesses before an idle disk

Found by a language model that followed the manual.

**Symptom.** A relay that read 300 missed witnesses of 4 MiB, two at a time, counted 148 storage errors, and `status` called its disk too slow.
The writes were really lost. In a reproduction at 167 MiB/s, on a disk that wrote 1.1 GB/s, 85 of 300 files were missing. Those witnesses were delivered,
but the node no longer held them for its peers. A producer's own witnesses were never affected.

**Cause.** The writer waited of its own accord while its queue overflowed. It pauses for each commit and 30 ms after it, for up to 5 s a body, and a
validator that catches up reports finality after every block: 281 commits in 7 s. Without those calls, at 66 MiB/s, nothing was lost.
The first suspect was the write delay of 400 ms. It overflows the queue of 128 MiB only above 320 MiB/s.

**Fix.** With over 32 MiB queued behind it, a write waits for neither. So a dropped write now means that the disk is slower than the download.

**Cost.** During a backlog, a commitment's fsync can wait behind a write of 1 MiB.

**Test.** `stores_every_witness_of_a_backlog_although_commits_never_pause` in `crates/relay/tests/node/disk_faults.rs`.
