# Final independent check

A model-run check: a language model that wrote none of the relay, the runner or the checker listed the
promises, wrote the scenarios in `scenarios/independent/final/` with new seeds, and checked the recorded
histories. No person has reviewed it. It changed no product code and no rule of the checker.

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
