# Bug 630: one queued witness ended the priority of commits

**Found by** a benchmark of 30 relays on one disk. A language model that reviewed the code named the cause.

**Symptom.** After a fifth of the relays had restarted, blocks of 60 MiB took up to 2.4 s.

**Cause.** The fix of [bug 289](bug-289-backlog-drops-writes.md) made a write ignore commits with over 32 MiB queued behind it. One witness of 60 MiB is that, exactly when the disk is saturated.

**Fix.** A cache write always waits for a running commit. Behind a backlog it skips only the pause after it, and does not wait for the next one, so consecutive commits cannot starve it.
At an archive, with `retention_blocks`, while the role is unknown, or with an own body in the queue, a backlog still waits for no commit. Bytes still leave only after their commitment's fsync.

`benchmarks/one-machine.toml` on one machine with 32 idle AMD EPYC cores, without LTO. Each series has five alternating runs. The cells are each run's worst block, in ms:

| Series | Build | Worst block | Late of 50 |
|---|---|---|--:|
| 1 | 0.5.0 | 1,146, **2,022**, 1,142, 971, 1,439 | 1 |
| | `42cb4e74` | 1,220, 1,493, 784, 1,123, 1,351 | 0 |
| 2 | 0.5.0 | 1,175, **2,421**, **2,300**, 1,343, **2,338** | 4 |
| | With the fix, and the commits of the next 20 minutes | 891, 1,165, 947, 950, 943 | 0 |
| | The same, with writes of 128 KiB | 1,169, 1,204, **1,615**, 841, 867 | 1 |

The first series alone is within the noise. Both builds have other changes since 0.5.0, so the gain is not that of this fix alone. No run dropped a write.

**Failed attempt.** Writes of 128 KiB instead of 1 MiB were to shorten the device's queue. They gained nothing, and took 10% more CPU time.

**Cost.** A saturated disk may drop cache writes sooner. A relay cannot yield to another process's commit, so a producer still waits for the other relays on its disk.
With one relay on a disk of 15 MiB/s, reads took the same 590 to 740 ms before and after.

**Tests.** `backlog_of_cache_writes_waits_for_a_running_commit` and `backlog_of_archived_retained_or_own_bodies_waits_for_no_commit` in `crates/body-store/tests/body_queue.rs`.
