# Independent checks

Model-run checks: each time, a language model that wrote none of the relay, the runner or the checker listed the
promises, wrote scenarios with new seeds, and checked the recorded histories. No person has reviewed them. They changed
no product code and no rule of the checker. The third check comes first; [the earlier two](#earlier-checks) are shortened.

## The promises, and what tests them

The scenarios named here are the 12 new ones, in `scenarios/independent/staggered-faults/`. The 29 of `combined-faults/`
and `final/` ran as well.

| Promise | Rules of the checker | Scenarios that aim at it |
|---|---|---|
| P1: only bytes of the scheduled producer's one commitment are cached, served or delivered, and only after the header. The choice survives a restart, also on an empty or old disk | `wrong_bytes`, `unsigned_commitment`, `changed_commitment`, `read_without_header` | `local-evictions-and-restarts`, `sim-mesh-slow-servers`, `sim-faults-near-completion` |
| P2: bad bytes are blamed on their server and an invalid witness on its producer; an honest peer never is | `honest_node_blamed`, `missing_blame` | the same, `sim-slow-and-lying-neighbors`, `netns-mesh-floods` |
| P3: with up to 20% faulty, every honest connected node holds the witness in 1.5 s: the first block, the first of a turn, and the one in flight. A node that returns is due 2 s later | `missed_deadline`, `undelivered`, `failed_publish` | all |
| P3: an announcement waits for its header or schedule; the witness is readable 250 ms after the header | `late_header`, `late_schedule` | `sim-private-producer-rotation` |
| P4: nothing unverified is served after a restart | `wrong_bytes_after_restart` | `local-evictions-and-restarts`, `sim-faults-near-completion`, `hosts-staggered-faults` |
| A confirmed publish, commitment, signature, schedule or finality survives a power loss | `lost_publish`, `tests/power_loss.py` | that script, and `final/hosts-blackout` |
| P5: at most 16 MiB of invalid or useless bytes from a peer in a minute, then 64 KiB/s; a flood of commitments does not delay the next block | `flood_cap_exceeded`, `missed_deadline` | `netns-mesh-floods` (68 s), `sim-slow-and-lying-neighbors`, `local-evictions-and-restarts` |
| Targets, not gates: 1.1 s simulated with 20% failed, 512 MiB resident, 1.3 bytes downloaded per byte under faults | figures of `report.json` | all |

Not tested here: more than 65 real hosts, an MTU of 1,500 between hosts, handshake floods, torn writes, mixed versions,
and the targets for CPU and against other systems. P5 relies on the relay's own counter.

## Method

```sh
witness-testnet run scenarios/independent/DIRECTORY/sim-NAME.toml --backend sim    # likewise local- and netns-
witness-testnet run scenarios/independent/DIRECTORY/hosts-NAME.toml --start-time "$START" --host-index "$INDEX" \
  --host-pattern "$PATTERN" --external-links --data-directory "$DIRECTORY" --output results
witness-testnet check collected/ --output merged
```

- **Simulated:** a `sim-` file has the reference network, 1,000 nodes, and four to six blocks, mostly of 60 MiB.
- **One machine:** a virtual machine with 32 AMD EPYC cores, shared with other jobs; 10 to 20 relays.
- **Several hosts:** 65 virtual machines with 2 cores and 1 Gbit/s, in three sites 90 to 220 ms apart, with an
  MTU of 60,000. Their traffic passes tunnels that use their own cores, and their processors differ in speed.
  Partitions drop packets outside the relay, and a power loss kills the relay and its validator without closing
  connections and drops unsynced writes. The scenario names each fault with its nodes and times, and so decides who is due.
- A separate script, which shares no code with the checker, read every history. It compared each read and served root
  with the published ones, looked for two roots at a node, reads before a header and blame of an honest node, and, in runs
  without a failover, recomputed each block's running nodes and their last read. It found nothing that the checker had
  missed. It does not know links or sentries, so it cannot confirm which private nodes were cut off and not due.

Each figure is the worst block with a deadline, in milliseconds, of one run; **bold** breaks P3. "Held" is the time until
the last relay held the witness, for scenarios with late headers. An empty cell was not run.

## The third check

A first run at 2391923 was shown to the authors of the fixes. Then came a full pass at 0ece296, and another at 7330d09,
which fixes a regression that the former found. The unseen seeds were `--seed` 4,676 and 16,952 higher than the file's.

### The first run, at 2391923

| Finding | Figures | Afterwards |
|---|---|---|
| `sim-slow-and-lying-neighbors`: the producer's peers trickle, and their successors corrupt | All 889 due nodes late in block 1, most at 5 s and 90 not within the run; block 2 at 1,700. With a second seed neither block reached all nodes, nor at the release 4d3baec with the first | passes |
| `sim-mesh-slow-servers`: the block after an equivocation, with adversaries | All 799 late, up to 2,218; download ratio 1.34. With 200 nodes it needed both | see below |
| `hosts-producer-peers` on hosts: 13 of a cell's 16 nodes resume at a publish | 7 of them needed 3.0 to 5.9 s for that block, and two due nodes 1,570 and 1,721 for the next | not seen again, and no cause found |
| A variant with ten such pauses, at 2391923 and bbee604 | No resumed node stalled. The cell's 3 other nodes took up to **1,504** and **1,533** in the block of the pause | not run again |

Two files changed after that run. The faults on hosts end 20 ms before a publish, so that all their nodes are due 2 s
later. `sim-private-producer-rotation` has 25% private nodes instead of 15%, so that it can be scaled down in the tests.

### Simulated

| Scenario | 0ece296 | unseen seed | 7330d09 | unseen seed |
|---|---|---|---|---|
| `sim-faults-near-completion` | 1,081 | 1,068 | 1,081 | 1,133 |
| `sim-mesh-region-loss` | 1,493 | 1,482 | 1,493 | 1,405 |
| `sim-mesh-slow-servers` | 1,363 | **1,594** | 1,363 | **1,597** |
| `sim-private-producer-rotation`, held | 1,279 | 1,274 | 1,279 | 1,217 |
| `sim-regions-in-turn` | 1,183 | 1,216 | 1,170 | 1,245 |
| `sim-sentry-restarts` | 1,049 | 1,077 | 1,049 | 1,055 |
| `sim-slow-and-lying-neighbors` | 1,111 | 1,141 | 1,111 | 1,076 |
| `hosts-producer-peers` | 1,000 | 1,017 | 1,075 | 1,064 |
| `hosts-staggered-faults` | 996 | 914 | 996 | 966 |
| `sim-adversaries-at-rotation` | 1,036 | 1,046 | 1,036 | 1,088 |
| `sim-faulty-sentries` | **1,705** | **1,529** | **1,705** | 1,395 |
| `sim-flapping-region` | 815 | 838 | 815 | 830 |
| `sim-isolated-producer` | 1,321 | 1,326 | 1,321 | 1,305 |
| `sim-mesh-adversaries` | 1,290 | 1,331 | 1,290 | 1,374 |
| `sim-mesh-restarts` | 1,344 | 1,432 | 1,344 | 1,447 |
| `sim-private-producers`, held | 1,268 | 1,282 | 1,268 | 1,324 |
| `sim-successive-neighbors` | 1,071 | 1,111 | 1,071 | 1,041 |
| `sim-uneven-links` | 1,387 | 1,335 | 1,387 | 1,347 |
| `hosts-site-faults` | 1,046 | 1,186 | 1,046 | 1,094 |
| `sim-mixed-adversaries` | 1,231 | 1,158 | 1,231 | 1,239 |
| `sim-mixed-faults` | 1,106 | 1,099 | 1,106 | 1,147 |
| `sim-moving-pause`, held | 1,308 | 1,322 | 1,451 | 1,289 |
| `sim-partition-at-rotation` | **1,535** | 1,111 | **1,535** | **1,525** |
| `sim-producer-faults` | 851 | 852 | 851 | 793 |
| `sim-sentries-and-schedule` | 1,078 | 1,024 | 1,078 | 1,037 |
| `sim-transit-regions` | 1,053 | 1,100 | 1,053 | 1,072 |
| `hosts-blackout` | 869 | 872 | 869 | 928 |
| `hosts-faults` | 1,246 | **1,788** | 1,246 | 1,223 |

The 13 `local-` and `netns-` files passed in each simulated run.

| Still late at 7330d09 | File's seed | Unseen seed |
|---|---|---|
| `sim-faulty-sentries`, block 2 | 1 of 858 nodes | none; with the first unseen seed at 0ece296, one node in each of two blocks |
| `sim-partition-at-rotation`, block 2: the previous producer, whose peers are partitioned. It passed at 974b1d5 | 1 of 799 | 1 of 799 |
| `sim-mesh-slow-servers`, the block after the equivocation | none | 8 of 799; 45 at 0ece296 |

The 1,788 ms of `hosts-faults` were at 14 nodes of the producer's cell, 2 s after most of it had returned from a partition.
The release 4d3baec takes 1,146 with that seed. 7330d09 is the fix for it.

In `sim-faults-near-completion` the producer is killed 720 ms into block 2, after its peers crashed. At 2391923 it had
uploaded a full copy by then, and the block took 1,019. In three of the four later runs it had not: the block is
exempt, and took 2,001 to 2,187.

### Real processes on one machine

One `local-` and one `netns-` file ran at a time.

| Scenario | 0ece296 | 7330d09 |
|---|---|---|
| `local-evictions-and-restarts`, held | 653 | 657 |
| `netns-mesh-floods` | 538 | 1,209 |
| `netns-staggered-partitions` | 534 | 979 |
| `local-mesh-full-size`, held | 211 | 478 |
| `local-restarts-behind-sentries`, held | 179 | 232 |
| `netns-floods-and-partitions` | 782 | 1,102 |
| `netns-sentry-partitions` | 1,171 | 1,122 |
| `local-damaged-disks` | 408 | 403 |
| `local-full-size` | 321 | 573 |
| `local-lying-producers` | 910 | 913 |
| `netns-adversaries` | 839 | 853 |
| `netns-mesh` | 800 | 815 |
| `netns-partitions` | 983 | 998 |
| Load average after a run | 17 to 27 | 17 to 60 |

### 65 hosts, at 0ece296 unless stated

| Run | Median | Worst | Download ratio |
|---|---|---|---|
| `hosts-staggered-faults` | 977 | 1,343 | 1.15 |
| `hosts-producer-peers` | 997 | 1,275 | 1.03 |
| `hosts-site-faults`, partitions ended up to 4.6 s late | 894 | 3,298 at nodes that were still cut off; otherwise 1,425 | 1.06 |
| `hosts-site-faults`, repeated | 919 | 1,142 | 1.06 |
| `hosts-faults`, partitions ended up to 3.1 s late | 977 | 2,174 and 1,962 at nodes that were not yet due, and **1,986** | 1.14 |
| `hosts-faults` at 7330d09, with correct timing | 963 | 1,298 | 1.12 |
| `hosts-producer-peers` at 7330d09 | 1,025 | 1,304 | 1.04 |
| `hosts-blackout`; 2 `no_due_node` after all hosts lost power | 887 | 1,181 | 1.19 |
| `hosts/three-regions`, alternating: 4d3baec | 927, 913, 911 | 966, 986, 961 | 1.00 to 1.01 |
| The same, 0ece296 | 919, 937, 915 | 1,006, 977, 980 | 1.00 to 1.01 |

- **The 1,986 ms count as a miss**, with 1,633 at a second node. Their partition had ended 2.3 s before the publish. Both relays
  held the witness by 1,147 ms, but the validators' reads ended late, beside three reads of older blocks. The second check
  saw the same once. Whether the relay or the stand-in is slow there was not isolated.
- The late partitions were an error of this check: delays of its fault schedule added up. A second run of `hosts-faults`
  is void too, because every fault from outside came 8 s late. It broke no rule other than the deadline.
- In `hosts-producer-peers` a producer was connected to 62 to 64 of the 64 other nodes before each pause. So the run shows how
  it moves away from paused peers, but **not its waves of new connections**, which need a larger roster.
- `tests/power_loss.py` on six hosts, with 24 power losses, checked 3,261 commitments, 539 witnesses and 240 signatures. None was lost.

### Verdict at 7330d09

- **P1, P2, P4 and P5** held in every run, and no power loss lost anything that was confirmed. At most 7.6 MiB of useless
  bytes were read from one peer.
- **P3 does not hold everywhere.** It is missed in 4 of 82 simulated runs, by up to 205 ms and at 1 to 8 nodes. It held in all 13
  files with real processes. It held in the two files that ran on 65 hosts at this commit.
- On hosts, three findings of earlier commits have no fix that aims at them: the late reads after a partition, the last
  nodes of a paused cell, and the resumed nodes that stalled once.
- **Targets:** 1.1 s with 20% failed is missed in 30 of the 46 simulated runs at 1,000 nodes, which combine faults. The download
  ratio on hosts fell to at most 1.19. It is above 1.3 in `local-evictions-and-restarts` (1.34), whose readers request evicted
  witnesses, and in the simulated `local-damaged-disks` (1.31). Resident memory stayed at or below 355 MiB.

## Earlier checks

### The first, with `final/`

| Worst block | 047afbb | e3c086b | e3c086b, unseen seed |
|---|---|---|---|
| `sim-mixed-faults` | **1,632** | 1,448 | 1,378 |
| `sim-transit-regions` | **1,721** | 1,274 | 1,373 |
| `sim-sentries-and-schedule` | **1,521** | **1,564** | its producer was cut off |
| `sim-moving-pause`, held | **6,151** | **2,528** | **1,823** |
| `hosts-faults`, simulated | **1,527** | **1,588** | |
| `netns-partitions` and `netns-adversaries`, at a load of 50 to 77, then 30 to 39 | **1,524**, **1,625** | 1,251, 962 | |
| `hosts-faults` and `hosts-blackout` on 65 hosts | 1,485, **1,571** | 1,491, 1,262 | |

The other files passed. P1, P2, P4 and P5 held in every run, and 48 power losses lost nothing that was confirmed.

- It found a defect of the checker. A runner that resumes after a power loss records the start of its adversary again, and
  the checker kept the later record, which gave 279 false reports.
- A pause from outside must begin after the scenario's time, or frozen nodes count as due. The 1,491 is from a copy of the
  histories in which those 13 records have the scenario's time; as recorded it was 9,631.
- After the blackout at 047afbb, the last confirmed witness took 19 to 22 s to spread again. No deadline covers that.
- Of three changed tests that it read, one was weaker: the forger test had moved from 10 nodes to 11. The cause was in the
  adversary, which gave each peer always the same kind of forgery. It has 10 nodes again.

### The second, with `combined-faults/`

| Worst block | 41666e6 | b753e55 | unseen seed | 974b1d5 | unseen seed |
|---|---|---|---|---|---|
| `sim-adversaries-at-rotation` | **1,681** | 1,318 | 1,454 | 1,318 | 1,263 |
| `sim-faulty-sentries` | **8,845** | **2,659** | **2,076** | **2,664** | **1,959** |
| `sim-isolated-producer` | **1,978** | 1,388 | **1,520** | 1,388 | **1,647** |
| `sim-mesh-restarts` | **2,042** | 1,442 | **1,535** | 1,442 | 1,393 |
| `sim-successive-neighbors` | **8,140** | **1,518** | **1,590** | **1,518** | **1,513** |
| `sim-uneven-links` | **1,592** | 1,497 | **1,555** | 1,497 | **1,543** |
| `hosts-site-faults`, simulated | **1,537** | 1,148 | 1,063 | 1,148 | 1,262 |
| `netns-adversaries`, simulated | | **1,891** | 704 | 660 | 634 |
| `netns-partitions`, simulated | | 1,462 | **1,627** | 818 | 867 |
| `netns-mesh` and `netns-partitions`, real | | **2,328**, **32,877** | | 675, 1,035 | |
| `hosts-faults` on 65 hosts, and its download ratio | 1,474; 1.25 | **1,608**; 1.30 | | 1,331; 1.36 | |
| `hosts-site-faults` on 65 hosts, and its download ratio | 1,379; 1.33 | 1,205; 1.42 | | 1,212; 1.43 | |

The other files passed. P1, P2, P4 and P5 held in every run, and 48 power losses lost nothing that was confirmed.

- The real `netns-` runs at b753e55 showed a regression on slow links, which 974b1d5 fixed. Load explained another part; a
  delay of 12 s in one first block did not recur, and its cause was not isolated.
- The first guess for the download ratio was duplicates during repair. The traffic samples refuted it: a restarted node
  asked for bodies that only their producer still had, and its stalled offers made all other nodes fetch them again. The
  simulator showed that only with the hosts' disk cache of 512 MiB.
