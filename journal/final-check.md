# Final independent check

A model-run check: a language model that wrote none of the relay, the runner or the checker listed the
promises, wrote the scenarios in `scenarios/independent/final/` with new seeds, and checked the recorded
histories. No person has reviewed it. It changed no product code and no rule of the checker.
[The repeated check](#the-repeated-check-with-combined-faults) has the latest results.

## The promises, and what tests them

| Promise | Rules of the checker | Scenarios that aim at it |
|---|---|---|
| P1: only bytes of the scheduled producer's one commitment are cached, served or delivered, and only after the header. The choice survives a restart, also on an empty or old disk | `wrong_bytes`, `unsigned_commitment`, `changed_commitment`, `read_without_header` | `local-lying-producers`, `sim-mixed-adversaries`, `sim-producer-faults`, `hosts-blackout` |
| P2: bad bytes are blamed on their server and an invalid witness on its producer; an honest peer never is | `honest_node_blamed`, `missing_blame` | the same, and `netns-adversaries` |
| P3: with up to 20% faulty, every honest connected node holds the witness in 1.5 s: the first block, the first of a turn, and the one in flight. A node that returns is due 2 s later | `missed_deadline`, `undelivered`, `failed_publish` | all |
| P3: an announcement waits for its header or schedule; the witness is readable 250 ms after the header | `late_header`, `late_schedule` | `sim-moving-pause`, `sim-sentries-and-schedule`, `local-lying-producers` |
| P4: nothing unverified is served after a restart | `wrong_bytes_after_restart` | `local-damaged-disks`, `sim-mixed-faults`, both `hosts-` files |
| A confirmed publish, commitment, signature, schedule or finality survives a power loss | `lost_publish`, `tests/power_loss.py` | `hosts-blackout`, and that script |
| P5: at most 16 MiB of invalid or useless bytes from a peer in a minute, then 64 KiB/s | `flood_cap_exceeded` | `netns-adversaries` (68 s), `local-full-size`, `sim-mixed-adversaries` |
| Targets, not gates: 1.1 s simulated with 20% failed, 512 MiB resident, 1.3 bytes downloaded per byte under faults | figures of `report.json` | all |

Not tested here: more than 65 real hosts, an MTU of 1,500 between hosts, handshake floods, disk eviction
limits, torn writes, and the targets for CPU and against other systems. P5 relies on the relay's own counter.

## Method

```sh
witness-testnet run scenarios/independent/final/sim-NAME.toml --backend sim    # likewise local- and netns-
witness-testnet run scenarios/independent/final/hosts-NAME.toml --start-time "$START" --host-index "$INDEX" \
  --host-pattern "$PATTERN" --external-links --data-directory "$DIRECTORY" --output results
witness-testnet check collected/ --output merged
```

- **Simulated:** the reference network, 1,000 nodes, four blocks of 60 MiB.
- **One machine:** a virtual machine with 32 AMD EPYC cores, shared with other jobs; 10 to 20 relays.
- **Several hosts:** 65 virtual machines with 2 cores and 1 Gbit/s, in three sites 90 to 220 ms apart, with an
  MTU of 60,000. Their traffic passes tunnels that use their own cores, and their processors differ in speed.
  Partitions drop packets outside the relay, a pause freezes the relay and its validator, and a power loss kills
  both without closing connections and drops unsynced writes.
- `hosts-faults` names each of those faults with its nodes and times, so the scenario decides who is due. In
  `hosts-blackout` all hosts lose power, producers included. No scenario can name that; the gap in each history counts as a crash.
- `tests/power_loss.py` ran on six of the hosts as in `docs/storage.md`, with four power losses of all six.

## First pass, at 047afbb

Times are the milliseconds until the last due validator had read the witness; **bold** breaks P3.

| Scenario | Where | Blocks | Result |
|---|---|---|---|
| `sim-partition-at-rotation` | simulated | 778, 1,018, 910, 804 | passed |
| `sim-mixed-adversaries` | simulated | 782, 1,346, 1,398, 1,242 | passed |
| `sim-producer-faults` | simulated | 787, 789, 1,270, 1,198 | passed |
| `sim-mixed-faults` | simulated | 790, **1,632**, 1,343, 1,179 | 18 nodes late |
| `sim-transit-regions` | simulated | 793, 1,166, **1,721**, 1,305 | 639 nodes late |
| `sim-sentries-and-schedule` | simulated | 868, 868, 1,175, **1,521** | 1 node late |
| `sim-moving-pause` | simulated | held: 1,059, **1,793**, **2,009**, **6,151** | every due node late |
| `hosts-faults` | simulated | worst **1,527** | 2 nodes late |
| The other seven `local-`, `netns-` and `hosts-` files | simulated | worst 901 | passed |
| `local-damaged-disks` | one machine | worst 437 | passed; download ratio 1.31 |
| `local-lying-producers` | one machine | worst 999 | passed |
| `local-full-size` | one machine | worst 1,003 | passed |
| `netns-mesh` | one machine | worst 1,091 | passed |
| `netns-partitions` | one machine | worst **1,524** | 1 of 15 blocks late |
| `netns-adversaries` | one machine | **1,625** and **1,516** | 2 of 33 blocks late |
| `hosts-faults` | 65 hosts | median 950, worst 1,485 | all 37 blocks passed; 338 MiB, download ratio 1.21 |
| `hosts-blackout` | 65 hosts | worst **1,571** | 1 node late; 279 false reports; 2 `no_due_node` |
| `tests/power_loss.py` | 6 hosts | 24 power losses | 3,023 commitments, 502 witnesses, 240 signatures: none lost |

- The machine's load average was 50 to 77 during the real processes. That may explain the late `netns` blocks; it was not isolated.
- `sim-moving-pause` never has more than 20% paused at once, but up to 40% are paused or have returned less than
  2 s ago. With a fifth of its nodes, five of six runs were late (up to 1,688 ms), with timely headers as well as
  late ones. So it does not need the late headers.
- The slowest block of `hosts-faults` is the same on hosts and simulated: 13 of the 16 nodes of the producer's site
  return from a partition as it is published.
- **A defect of the checker.** A runner that resumes after a power loss records the start of its adversary again, and
  the checker kept the later record. So the three corrupting nodes counted as honest before the power loss, which gave 17
  `wrong_bytes` and 262 `honest_node_blamed`. With the repeated record removed from a copy of the histories, none remained.
- The two `no_due_node` are the blocks right after the blackout, when no node is due. All 65 nodes read both.
- The last witness before the blackout was confirmed and not lost, but the nodes that needed it again waited 19 to 22 s
  after the restart. No deadline covers that. It arrived only after the last block, so the first guess was that live
  blocks starve it. Simulated with a longer chain, it arrived after 15 to 23 s while blocks continued: slow, not starved.
- The hosts' partitions and pause began 0.4 to 1.4 s after the scenario's times, and partitions ended up to 0.6 s after them.

## Second pass, at e3c086b

After the last change of behavior, with the same files and seeds. The first pass had been known to the authors
of the fixes, so each simulated scenario also ran with `--seed` 100 higher. Every scenario ran once per seed.

| Simulated | Same seed | New seed |
|---|---|---|
| `sim-partition-at-rotation` | 774, 1,010, 863, 793 | 775, 1,062, 882, 772 |
| `sim-mixed-adversaries` | 766, 1,266, 1,254, 1,240 | 750, 1,285, 1,126, 1,137 |
| `sim-producer-faults` | 778, 776, 1,195, 1,076 | 753, 749, 1,084, 1,069 |
| `sim-mixed-faults` | 789, 1,448, 1,272, 1,132 | 793, 1,378, 1,343, 942 |
| `sim-transit-regions` | 794, 1,146, 1,274, 1,180 | 788, 1,185, 1,297, 1,373 |
| `sim-sentries-and-schedule` | 857, 866, 1,387, **1,564** at 2 nodes | 819, 822, then 2 `no_due_node` |
| `sim-moving-pause`, held | 1,085, 1,382, 1,159, **2,528**; every due node late | 1,014, 1,390, 1,253, **1,823**; every due node late |
| `hosts-faults` | **1,588** at 2 nodes, **1,509** at 3; the other 35 blocks on time | |
| The other seven files | worst 901 | |

| Real processes | Where | Median or worst | Result |
|---|---|---|---|
| `local-damaged-disks` | one machine | worst 405 | passed; download ratio 1.30 |
| `local-lying-producers` | one machine | worst 914 | passed |
| `local-full-size` | one machine | worst 384 | passed |
| `netns-mesh` | one machine | worst 767 | passed |
| `netns-partitions` | one machine | worst 1,251 | passed |
| `netns-adversaries` | one machine | worst 962 | passed; 354 MiB, at most 3.2 MiB read from a flooder |
| `hosts-faults`, as recorded | 65 hosts | **9,631** and **7,410** | failed at the 13 paused nodes; see below |
| `hosts-faults`, start of the pause corrected | 65 hosts | median 954, worst 1,491 | all 37 blocks passed; 341 MiB, download ratio 1.35 |
| `hosts-blackout` | 65 hosts | worst 1,262 | 2 `no_due_node` as before, and nothing else |
| `tests/power_loss.py` | 6 hosts | 24 power losses | 2,962 commitments, 495 witnesses, 240 signatures: none lost |

- **The failure of `hosts-faults` is an error of this check's timing.** The faults were moved earlier, to strike in the
  middle of a block. The pause then froze the 13 runners at about 18.1 s, before they could record its start at 18.2 s.
  Their histories are silent from 18.1 s until they record that start at 23.2 s, so frozen nodes counted as due. The corrected row
  is a copy with those 13 records at the scenario's 18.2 s, and no other change. The run was not repeated.
  A pause from outside must begin after the scenario's time.
- A fault's end is recorded just after its time, so some returning nodes were not due for the block 2 s later. Counting
  all 65 nodes, the first block after each of the six faults was read within 1,360 ms.
- With the new seed of `sim-sentries-and-schedule` the producer of the second turn appears to be a private node whose
  two sentries crash. Nobody is connected to it, so those two blocks test nothing.
- The load average during `netns` was 30 to 39, so its improvement cannot be credited to the code.
- The corrected checker gives no P1 or P2 report for the unchanged histories of the first blackout.
- The last witness before the blackout was read everywhere 5.4 s after the restart. Few nodes needed it again this
  time, so that does not show that the 19 to 22 s are gone.

## Three changed tests, read a second time

| Change | Judgment |
|---|---|
| `budgets.rs`: a flood must be at least 256 KiB instead of 1 MiB | As strict. The bound only excludes an empty flood, the caps are unchanged, and relays now read 261 to 592 KiB |
| The simulator's test of a paused connection expects a buffer of 128 KiB | As strict. The tolerance and the case of a stopped process are unchanged |
| `floods.rs`: the forger test has 11 nodes instead of 10 | **Weaker.** At 40c25d6 its assertion does not hold with 7, 10, 13 or 16 nodes, of 13 sizes tried. The producer sends the forger 9 to 22 of 320 chunks from the start, although `docs/protocol.md` says that a flooder gets no pushes. Delivery still took at most 235 ms. Not fixed |

## Verdict

- **P1, P2, P4 and P5** held in every run, and nothing that was confirmed was lost in a power loss.
- **P3 does not hold everywhere.** At e3c086b it is missed in three simulated scenarios: widely when another fifth is
  paused in every block, and by up to 88 ms at a few nodes in two others. On 65 hosts its margin was 9 ms.
- **Targets:** 1.1 s with 20% failed is missed in 10 of the 14 simulated runs at 1,000 nodes, which combine faults. The
  download ratio of 1.3 is missed on hosts, with 1.35. Resident memory stayed at or below 354 MiB.

## After the check

The forger test runs with 10 nodes again. The cause was in the adversary: with a multiple of three connections,
each peer always got the same kind of forgery, and one kind looks like a newer schedule, which no relay may blame.
The kinds now rotate per connection. A second model-run reading confirmed the cause, and the test passes with 5, 7,
10, 11, 13 and 16 nodes. The relay did not change.

# The repeated check, with `combined-faults/`

Again a model-run check, by a model that wrote none of the product and changed none of it. It wrote 14 scenarios with
new seeds in `scenarios/independent/combined-faults/`. The promises, the commands, the hardware and what is not tested
are as above, except that a simulated run at 1,000 nodes has six blocks.

| Promise | New scenarios that aim at it |
|---|---|
| P1, P4 | `local-restarts-behind-sentries`, `local-mesh-full-size`, `sim-adversaries-at-rotation`, `sim-flapping-region` |
| P2 | the same, `sim-faulty-sentries`, `sim-mesh-adversaries`, `netns-floods-and-partitions` |
| P3, the deadline | all: seven with a roster at 1,000 nodes, two of them with sentries, and two fixed meshes of that size |
| P3, late headers and schedules | `sim-private-producers`, `sim-mesh-adversaries`, both `local-` files |
| P5 | `netns-floods-and-partitions` (70 s), `sim-adversaries-at-rotation` |

There were three passes: at the release 41666e6, at b753e55, and at 974b1d5, the fix of a regression that the second
found. The authors of the fixes knew the files and their seeds, and saw two more partial simulated runs between the first
two passes. So the later passes also used an unseen seed: `--seed` 30,565 higher in the second, 2,891 higher in the third.

Each figure is the worst block with a deadline, in milliseconds, of one run; **bold** breaks P3. "Held" is the time until
the last relay held the witness, for scenarios with late headers. An empty cell was not run.

## Simulated

| Scenario | 41666e6 | b753e55 | unseen seed | 974b1d5 | unseen seed |
|---|---|---|---|---|---|
| `sim-adversaries-at-rotation` | **1,681** | 1,318 | 1,454 | 1,318 | 1,263 |
| `sim-faulty-sentries` | **8,845** | **2,659** | **2,076** | **2,664** | **1,959** |
| `sim-flapping-region` | 788 | 1,228 | 1,217 | 1,228 | 1,232 |
| `sim-isolated-producer` | **1,978** | 1,388 | **1,520** | 1,388 | **1,647** |
| `sim-mesh-adversaries` | 1,286 | 1,319 | 1,374 | 1,319 | 1,429 |
| `sim-mesh-restarts` | **2,042** | 1,442 | **1,535** | 1,442 | 1,393 |
| `sim-private-producers`, held | 1,291 | 1,325 | 1,325 | 1,325 | 1,343 |
| `sim-successive-neighbors` | **8,140** | **1,518** | **1,590** | **1,518** | **1,513** |
| `sim-uneven-links` | **1,592** | 1,497 | **1,555** | 1,497 | **1,543** |
| `hosts-site-faults` | **1,537** | 1,148 | 1,063 | 1,148 | 1,262 |
| `sim-mixed-adversaries` |  | 1,472 | 1,355 | 1,472 | 1,271 |
| `sim-mixed-faults` |  | 1,193 | 1,210 | 1,193 | 1,103 |
| `sim-moving-pause`, held |  | 1,323 | 1,451 | 1,288 | 1,342 |
| `sim-partition-at-rotation` |  | 1,069 | 1,088 | 1,069 | 1,428 |
| `sim-producer-faults` |  | 1,017 | 845 | 1,017 | 967 |
| `sim-sentries-and-schedule` |  | 1,206 | 1,208 | 1,206 | 1,134 |
| `sim-transit-regions` |  | 1,276 | 1,267 | 1,276 | 1,211 |
| `hosts-blackout` |  | 824 | 814 | 824 | 800 |
| `hosts-faults` |  | 1,260 | 1,360 | 1,157 | 1,281 |
| `netns-adversaries` |  | **1,891** | 704 | 660 | 634 |
| `netns-partitions` |  | 1,462 | **1,627** | 818 | 867 |

The other eight `local-` and `netns-` files passed in each simulated run.

| Still late at 974b1d5 | Late nodes, file's seed | Unseen seed |
|---|---|---|
| `sim-faulty-sentries`: the busiest nodes corrupt, trickle or are partitioned | 2, 6 and 16 in three blocks | 51, 9, 11 and 1 in four |
| `sim-successive-neighbors`: the producer's peers fail in four groups | 34 of 799; all at 41666e6 | 14 |
| `sim-isolated-producer`: the producer's region is paused in mid-block | none | 229 of 806 |
| `sim-uneven-links`: a tenth is throttled and a tenth crashes | none, by 3 ms | 2 |

`sim-mesh-restarts` was late at one node with the unseen seed of the second pass, which was not run at 974b1d5.

## Real processes on one machine

| Scenario | 41666e6 | b753e55 | 974b1d5 |
|---|---|---|---|
| `local-mesh-full-size`, held | 332 | 301 | 221 |
| `local-restarts-behind-sentries`, held | 177 | 246 | 150 |
| `netns-floods-and-partitions` | 805 | 846 | 658 |
| `netns-sentry-partitions` | 1,080 | 1,216 | 1,069 |
| `local-damaged-disks` |  | 438 | 403 |
| `local-full-size` |  | 332 | 322 |
| `local-lying-producers` |  | 911 | 919 |
| `netns-adversaries` |  | 997 | 940 |
| `netns-mesh` |  | **2,328** | 675 |
| `netns-partitions` |  | **32,877** | 1,035 |
| Load average after a run | 20 to 23 | 20 to 36 | 6 to 19 |

- At b753e55 `netns-partitions` missed all 15 blocks, the first by 12 s before any fault. Two alternating runs of each
  build, at a load of 16 to 28, gave 1,275 and 989 for 41666e6, and 3,204 and 2,126 for b753e55: a regression.
- Load explains another part. With four such networks at once, the first block took up to 3,374 ms at 41666e6 too.
  The delay of 12 s did not recur, and its cause was not isolated. The third pass ran on a quieter machine, so it does
  not show how 974b1d5 behaves under that load.

## 65 hosts

| Run | 41666e6 | b753e55 | 974b1d5 |
|---|---|---|---|
| `hosts-faults`: median, worst | 978, 1,474 | 989, **1,608** | 973, 1,331 |
| Its download ratio | 1.25 | 1.30 | 1.36 |
| `hosts-site-faults`: median, worst | 928, 1,379 | 942, 1,205 | 944, 1,212 |
| Its download ratio | 1.33 | 1.42 | 1.43 |
| `hosts-blackout`: worst; always 2 `no_due_node` as above | 1,347 | 1,134 | 1,142 |
| `hosts/three-regions-faults`: median, worst | 962, 1,157 | 897, 1,122 | |
| `hosts/three-regions`, alternating on the same hosts: medians | 879, 863, 871 | 859, 865, 865 | |
| Its worst blocks | 910, 897, 894 | 881, 882, 896 | |
| `tests/power_loss.py`, 24 power losses: commitments, witnesses, signatures checked; none lost | 3,165, 532, 240 | 3,073, 520, 240 | |

- The alternating runs gave each build as `--relay-binary`. Otherwise each pass had other hosts.
- The 1,608 ms were at one node that had returned from a partition. Its relay held the witness at 1,072 ms, and the read
  ended late while it caught up on older blocks. That partition ended up to 0.9 s after the scenario's time, so the node
  may not have been due. It counts as a miss here. The fix at 974b1d5 did not aim at it.
- The pause from outside began at 19.1 s in each run of `hosts-faults`, after the scenario's time.

## Why the download ratio exceeds 1.3 on hosts

The first guess was duplicates during repair. The traffic samples of the run with 1.35 refute it: nodes that never failed
received one copy per block until the first restart at 43 s, and mostly 1.1 to 2.3 from then to the end.

1. The runner gives a relay on a host 512 MiB of disk cache, which holds eight witnesses. The simulator uses the
   relay's larger default, and so showed nothing.
2. After a restart the validator posts every header that is not final. At 41666e6 the relay queued each such body that
   was not on its disk, also those that it had delivered and evicted.
3. Only the producer still has those. The restarted nodes stall, and their stalled offers make all other nodes fetch
   the body again on their behalf.

With `[relay] disk_cache_mib = 512` the simulator gives 1.28, and a traced node that never failed receives blocks 0 to 7
twice. On hosts, the metrics of nine such nodes agree. For 37 blocks they completed 40 or 41 witnesses at 41666e6 and 45 to 48
at 974b1d5, and received less than one witness of duplicates in all. So the excess is still whole old witnesses. It was
not measured with the default disk cache on hosts.

## The checker against the raw history

A separate script, which shares no code with the checker, read every history. It compared each read and served root with
the published ones, looked for two roots at a node, reads before a header, and blame of a node that was neither an adversary
nor a faulty producer, and, in runs without a failover, recomputed each block's running nodes and their last read.

- It found nothing that the checker had missed. Its first reports of blame were its own error: it took faults in the
  file's order, and a history numbers them by time.
- Its worst times equal the checker's, except by up to 10 ms on hosts, where it ignores the measured clock offsets.
- It does not know links or sentries, so it could not confirm which private nodes were cut off and therefore not due.

## Verdict at 974b1d5

- **P1, P2, P4 and P5** held in every run of the three passes, and no power loss lost anything that was confirmed.
- **P3** held in the last pass with real processes and on 65 hosts, and in all of `final/` with both seeds. **It does not
  hold everywhere:** 4 of the 9 new scenarios at 1,000 nodes miss it with at least one seed, by up to 1.2 s.
- **Targets:** 1.1 s with 20% failed is missed in most simulated runs that combine faults. The download ratio of 1.3 is missed
  on hosts, by more than at the release. Resident memory stayed at or below 355 MiB.
