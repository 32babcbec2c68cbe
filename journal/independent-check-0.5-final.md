# Final independent check of 0.5.0

A language model that wrote none of the code checked the promises on real processes, from `b3959d68` to `1c0f76ef`. It found no wrong bytes, no second witness or signature,
no lost own witness, and no blame of an honest peer. It found a stalled range, a signature without an inode, and a gap in an archive. All three are fixed, and their reproductions pass.
Two limits of the disk reserve are now documented, and one slow recovery is [unexplained](#open). These runs neither confirm nor refute the deadline of P3.

## The promises

The numbers are those of the [previous check](independent-check-0.5.md#the-promises). Its promise 12, on `doctor` and reports, and the read-only token were not checked again.

| # | Promise | Check |
|--:|---|---|
| 1 | Only signed bytes, and only after the header | Own BLAKE3 of each body, own Ed25519 verification, and reads before the header |
| 2, 3 | One witness per node and block, and one signature per key | All reads, ranges and imports are equal. Other bytes are published after each restart of a producer |
| 4 | Blame goes to the right party, and no honest peer is slowed | Evidence and penalties every 1.5 s. A patched build logs each pause of reads, suspension of forecasts, and expired request |
| 5 | Delivery within 1.5 s | Every block at every node without a fault |
| 6 | Nothing unverified is served | Cached files are damaged |
| 7 | Floods are bounded | The victims' counters |
| 8, 10, 13 | Rollbacks, failovers, rosters, sentries, followers, 0.4.0 and upgrades | All other checks across them. At the end each node is ready, and each of 0.5.0 reads the latest blocks as ranges |
| 9 | Ranges, imports and archives | Order, blocks and signatures. A range that lacks a header must fail. Imports of wrong bytes. The archives' files |
| 11 | A ban is immediate and durable | No connection during it, also after a kill |
| 14 | 512 MiB, a stop within 5 s, and no crash | Anonymous memory at the end, exit codes, and panics |
| 15 | [A producer keeps each confirmed witness until it is final](../docs/storage.md#witnesses) | Its files are listed continuously, and hashed after each stop, kill and power loss |
| 16 | [Nothing is signed without space](../docs/storage.md#disk-space), and publishes resume | After each 507 the block has no commitment. After finality and free space, a publish succeeds |

## Method

Two recorders and a checker in Python share no code with the testnet. Each relay ran in its own network namespace, on one machine with 32 cores. Other work kept the load average between 8 and 205.
Volumes were small tmpfs mounts, or loop devices in RAM. A power loss was a shutdown of the file system without a flush of its log.

**Networks** had 19 to 22 relays, and once 50: roster nodes with two archives, a joining node, two sentries with two private nodes, a follower group of four, and a primary and a standby with a separate signer.
A second relay with a producer's key equivocated. In about half of the runs six relays started on 0.4.0, and some were upgraded; those runs had no archives or rollbacks.
Witnesses of 17 bytes to 6 MB came every 0.25 to 0.8 s. Six runs had 20 to 60 MiB every 2 s, and four had the whole network and the recorder on one core.

Two to twelve nodes at a time were killed, stopped, paused, starved by repeated pauses, cut off, throttled, given a full disk or a power loss, or lost their directory or store, or got an old copy.
The kernel had no `netem`, so in some runs a forwarder between TAP devices added up to 60 ms for each node, packet loss, or a black hole for large packets.
Three patched relays corrupted every third chunk, withheld all chunks, or sent each offer, request, reject and forecast 61 times.

**Disk runs** had producers on ext4, XFS, btrfs, a btrfs quota, tmpfs, and a tmpfs with 32 inodes: one without a peer that could repair a loss, and one that also cached a peer's witnesses.
They mixed concurrent publishes of up to 8 or 60 MiB with stalled finality, another file that filled the volume, rollbacks, and kills and power losses during publishes. The last run added 133 stops during publishes.

The checks can fail: 22 wrong records that were added to a history were each reported, and the patched build logged 534 pauses of a flooder.

## Runs

| | 47 networks | 14 disk runs |
|---|--:|--:|
| Runs on `73010b4c` or later; on `1c0f76ef` | 33; 3 | 9; 1 |
| Calls; confirmed blocks; bodies hashed | 2,213,730; 11,408; 312,045 | 136,346; 62,332; 18,563 |
| Faults; full disks; power losses | 3,416; 642; 66 | 5,215; 2,410; 915 |
| Rollbacks | 73 | 1,473 |
| Reorgs; failovers; rosters; equivocations; pins | 307; 273; 203; 514; 244 | |
| Ranges; imports; bans | 12,525; 6,077; 134 | |
| Attempts at a second signature | 7,176 | 7,659 |
| Checks of an own, unfinalized file | 105,527 | 343,472 |
| Refused publishes that were inspected; those that were signed | | 15,049; 21, [both causes below](#found) |
| **Wrong bytes, second witnesses or signatures, lost own witnesses, wrong blame, slowed honest peers, ineffective bans, crashes** | **0** | **0** |
| Most anonymous memory | 357 MiB | |
| Most useless bytes of an honest peer; of a hostile one in a run of 130 s | 121 KiB; 4.6 MiB | |
| Deliveries to nodes without a fault; those over 1.5 s | 120,018; 1,089 | |

Of the late deliveries, 764 were on one core. 287 were in the first large run, in which the single-threaded recorder read every body at a load average above 100; later ones read 8% and polled the others' state.
Three of those had 24 late deliveries of up to 1.85 s. The two with a load average below 30 had none of 1,328, and the worst took 1.17 s. The other 14 took up to 1.9 s.

Behind a black hole, a dialer of 0.5.0 used segments of 1,188 bytes, returned to 1,448 about 5 s after the repair, and fell back again in 6.8 s. With a listener of 0.4.0 it kept the small segments, as documented.

Two runs had an error of the recorder: one ended early when its own filler file hit the quota, and one lost one of twelve fault injectors.

## Found

| Fault | Frequency | Fix | Afterwards |
|---|---|---|---|
| A private node's range stalled for over 40 s, while its sentries read the same heights. A holder that was fetching the witness again rejected a chunk, and its later offers did not count as new | One fault run, and each of 4 runs of a reproduction without faults | `8c7177f4` | 0 of 752 ranges |
| Concurrent publishes were signed and then refused, because they shared the last free inode | 8 of 1,124 refusals | `4f76e494` | 0 |
| An archive did not store again what it had evicted for a full disk, while the witness was still in memory | 61 missing after 106 s. Larger live blocks ended it in 27 s | `fe628daf` | 0 missing after 6 s |
| A program that refills the disk in a loop takes the bytes between the reserve's release and the write, so a signed publish gets 507 | 13 of 2,580 refusals in that run | [Documented](../docs/storage.md#disk-space) | |
| Without free inodes, the first publish after finality gets an unsigned, retryable 507 | 5 times in two runs | Documented there | |

The first guess for the stall was that the sentry had released the body. A trace of the frames showed that both sentries offered the missing chunk, and the reader never requested it.

## Open

- **A restarted node waited at least 19 s for five missed witnesses,** while it got later ones in 9 s. It was then cut off, and got them when it returned. This was seen once, with all relays on one saturated core,
  where that relay lost 19 s of the 31 to the run queue and steal time. It was not reproduced, and the cause is unknown.

These reports of the checker were judged not to be faults:

- A sentry that was down answered `pruned` for heights that its trusted peer had finalized meanwhile. Three more reads of returning sentries timed out, which fits that cause; their earlier errors were not recorded.
- The second relay with a copied key was twice not ready. Once its warning named the block that its record lacked; the other time it had no warning when `status` was read later.
- Both archives evicted the first two witnesses on full disks, and counted them as missing. Only the gateways, which upload nothing to validators, reported heights that old.

## Replaced tests

These verdicts are from reading the changes since `71514a9d`. No existing scenario and no bound of CI has changed.

| Test | Verdict |
|---|---|
| The checker's exemption of a flooding producer (`19b6d0da`) | **Weaker:** it permitted any error at a flooded height. `6022c1c9` limits it to `too_many_blocks`, and P5 now states that refusal |
| Quotas (`5a62f1d5`) | Stricter in using real relays and volumes. **Weaker** in three ways: they are skipped without root, the cache must refill to 81% instead of 85%, and the warning may begin at one of three heights instead of two |
| Inodes | It covered only sequential publishes, and missed the fault above |
| `start_on_small_volume` | It now restarts the relay, so its tests no longer cover a producer that holds a reserve. The disk runs do |
| `assert_no_delay` | Stricter: the allowance that the previous check reported is gone |
| Forecasts of withheld witnesses | The workload is ten times as long, but it now passes, and checks the cap itself |
| Forwarded lookups; ranges without headers; black holes; the link rate in `doctor` | As strict or stricter, for the present rules |
| The 141 earlier reproductions, adapted to 0.5.0 | As strict, with two exceptions. A restored snapshot still signs twice, and passes only with the [manual step](../docs/storage.md#a-lost-or-restored-directory). The backlog after a pause is timed from the pause's end for blocks that were in flight |

## Not covered

Several hosts, more than 50 relays, physical disks, ZFS, NFS, and the quotas of ext4 and XFS. The deadline on an idle machine, and the choice of congestion control other than by delivery over delayed links.
Forged announcements, hostile replies in catch-up, and floods that a peer tunes to the grants. Lost signing records, restored snapshots, and damaged own files.
The three clients, the event stream, shared buffers, embedding, `doctor`, reports, encrypted keys, Web3Signer, secp256k1, key moves, and releases before 0.4.0.
The checks of paused reads and suspended forecasts apply only to the runs with the patched build, and never to a node of 0.4.0.
