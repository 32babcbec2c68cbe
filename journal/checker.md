# The checker

## Problem

A promise counts only if a recorded history shows that it held. The checker has two ways to be
useless: it can accept a broken relay, or reject a legal run so often that nobody reads it. Its
rules were written from the promises before the protocol core existed, and were then tested from
both sides. All figures are from one 32-core AMD EPYC machine that other builds kept at a load
average of 45 or more, so real-process latencies here say little; byte counts are unaffected.

## Decisions

**History format.** Gzip-compressed JSON lines, flushed every second, instead of a binary format:
`zcat` and `grep` read it, and the file of a killed runner is valid up to its last flush. Ten real
relays and 90 blocks with a flooder took 104 KiB, about 7 KiB per node and 60 blocks. The first
version had its own block and fault identifiers; indexes into the resolved scenario replaced them.

**Who is due.** The promise leaves four cases open. The second reading below revised the last three.

| Case | Choice | Rejected |
|---|---|---|
| 20% of what, when faults follow each other | The most nodes faulty at one instant | All nodes faulty at some time in the 1.5 s, which exempts a rolling restart |
| A producer that has just restarted | Its block's 1.5 s start 2 s after its return | Exempting the block, which checks nothing |
| A producer that crashes in mid-block | Due if a running node held the witness before it returned | Always exempting it |
| Slow links | Per node; the block only if the others' floor exceeds 1.5 s | Per block, where one throttled node exempts everybody |

**The read decides, not the relay's claim to hold.** The claim is used only under a late header.

**The probing peer compares bytes, not only Merkle paths.** The path check is the relay's own code,
so a defect in it would blind both.

## Does it catch a broken relay?

Each mutant was a few lines behind an environment variable in a scratch copy, run on 10 to 20 nodes.

| Promise | Mutant | `local` | `sim` |
|---|---|---|---|
| P1 | `verify_chunk` accepts any root; 20% corrupt chunks | `wrong_bytes` | not reached: chunks are symbolic |
| P1 | A conflicting commitment replaces the first | not seen | `changed_commitment`, with 60 ms links |
| P1 | Proofs of equivocation are dropped; 20% wiped | `changed_commitment` | `changed_commitment` |
| P1 | Delivery needs no header | `read_without_header` | `read_without_header` |
| P2 | A slow peer is penalized | `honest_node_blamed` | `honest_node_blamed`, with 60 ms links |
| P2 | A failed execution is blamed on a peer | `honest_node_blamed`, `missing_blame` | the same |
| P2 | A corrupt chunk is discarded without blame | `missing_blame` | `missing_blame` |
| P3 | An announcement without a header is dropped | `missed_deadline` | `missed_deadline` |
| P3 | No repair by pull; 20% paused | `undelivered` | `undelivered`, with 60 ms links |
| P4 | `verify_chunk` accepts any root; bits flipped on disk | `wrong_bytes_after_restart` | not reached |
| P5 | No pause and no ban | `flood_cap_exceeded` (9.4 GB read) | the same |
| P5 | A reconnect resets the budget | `flood_cap_exceeded` (70 MB) | the same |
| P5 | A reconnect resets the budget and the counter | **missed** | `flood_cap_exceeded` |

Without link delay a simulated block is over in milliseconds, and both sides of an equivocation
arrive before either is accepted, so three mutants needed delay to show at all.

The last row is a real limit. The checker adds up a counter that falls, but `local` samples it every
2 s and sees only part of each connection. The flooder's own count does not help, because up to
16 MiB per connection may sit in socket buffers: in 180 s a banned flooder wrote 1 MB/s to a relay
that counted 11 KiB/s. Only `strace` measured reads independently (below).

## False alarms, all the checker's own errors

- The second side of an equivocation fails execution, so `invalid_witness` evidence is right.
- A producer that restarts serves the true bytes of its "bogus" commitment. They match it.
- An equivocating producer discards frames before its relay can charge them.
- A wiped node whose only running neighbor is the equivocator cannot recall its choice.
- A 1 Mbit/s link that still carries a 1 MB witness is too slow for the next, small one.
- An isolated producer cannot catch up after a restart, and rightly refuses to sign.
- "Then at most 64 KiB/s" was first measured from whatever the first minute had used. That rejected
  9.5 MiB in 89 s while accepting 17 MiB, and no token bucket can satisfy it. The cap now applies to
  every period of the run, which also stops a quiet time from saving up an allowance.

## What it found

1,400 random simulated scenarios and 107 runs on `local` and `netns`, from a generator that is separate
from `witness-testnet sweep`, and two scripted flooders:

| Promise | Finding | Fix |
|---|---|---|
| P1 | Nodes wiped together ended each other's catch-up, and one accepted the other side of an equivocation | Only ready peers count toward the three replies |
| P5 | A frame cut short by a close was never charged | The driver reports bytes outside frames, which also covers TLS padding |
| P5 | A banned peer's handshakes were limited only to 64 a second | 2 a second after the burst |
| P5 | The driver ran 256 actions a round, but one read held thousands of requests. Their replies queued ahead of the pause: 312 MB read from one peer, 1.3 GiB resident | Two more actions per frame read |
| none | `netns` changed a `tbf` in place, and a queued packet above the new burst blocked the link | The queue is replaced |

P3 failed in 31 of the 1,400 simulations, with the early core and slow-link rule: request floods,
throttled nodes, withholders, and sparse meshes over cold long links. Five real runs missed the
deadline while the load average rose past 1,400, and passed on the same seeds at about 100.

### Bytes that a real relay reads from a flooder

The built-in flooder dials once a second, which hid the first two P5 defects. A scripted one that
dials up to 64 times a second exposed them. Reads are the sum of the relay's `recvfrom` results
under `strace`, on loopback, over 80 s before the fixes and 180 s after.

| Flooder | Before: first minute, then | After |
|---|---|---|
| Sends 66,000 bytes of a frame and closes | 63.8 MiB, 229 KiB/s | 7.6 MiB, 32 KiB/s |
| Sends malformed frames, is banned, keeps dialing | 18.7 MiB, 356 KiB/s | 3.9 MiB, 24 KiB/s |

A first limit of 6 handshakes a second gave 62 KiB/s. It assumed 6 KiB per handshake, but rustls
may read a whole 16 KiB record past the handshake's end.

By the relay's own count, over 180 s: `flood_invalid` 2.6 MiB and then 11 KiB/s;
`replay_announcements` 8.3 MiB and then 38 KiB/s.

### Delivery while 20% of the nodes flood

Simulated: the reference network scaled to 200 nodes, nine blocks of 60 MiB, flooding from the
first publish, three seeds. Milliseconds until the last node; the target is at most 20% more.

| Flooders | Median of each seed | Worst of each seed |
|---|---|---|
| none | 773, 805, 786 | 843, 815, 820 |
| `flood_invalid` | 803, 793, 802 (+1%) | 983, 988, 983 (+19%) |
| `flood_requests` | 843, 854, 845 (+8%) | 1006, 1011, 1073 (**+25%**) |
| `replay_announcements` | 938, 951, 969 (**+21%**) | 1198, 1380, 1155 (**+51%**) |
| `forge_announcements` | 1118, 1094, 1111 (**+41%**) | 1193, 1185, 1192 (**+44%**) |

Every block met 1.5 s. Forgers cost the most although they send the least. An untested guess: they
relay honestly between bans, so each ban is a failure in mid-block that only some members see.

The same comparison on `netns` (10 nodes, 200 Mbit/s) was inconclusive: without any flooder the
median varied from 1,068 to 1,562 ms with the machine's load.

## A replaced producer that turns hostile

`witness-testnet sweep --count 10000 --seed 70000` failed one scenario, seed 77926, with a P1 and a P2 report.
Node 5 is replaced by a failover and later floods, signing its successor's blocks with its own producer key. Node
0's schedule is 12 s late and still names node 5, so it accepts one such commitment at 7,278 ms and has two by
7,293 ms. Its reads end with `header_mismatch`. It accepts the successor's five commitments 8 ms after the new
schedule, and delivers them within 82 ms.

**The check was wrong, not the relay.** A relay checks the signer against its schedule, never the header, and keys
its state by signer so that a replaced producer cannot occupy its successor's block. Two signatures for one block
are an equivocation whoever is scheduled elsewhere. The history had neither the signer nor the signatures.

| Option | Verdict |
|---|---|
| Stop the adversary from signing with a key that was ever scheduled | Rejected: removes a real attack from the tests |
| Skip nodes whose schedule is late | Rejected: they are the likeliest to accept a wrong commitment |
| Record the signer and height, and verify each proof | Chosen |

A commitment of another signer now passes only if that signer is a forging adversary and the node's own schedule
named it at most 250 ms earlier. Returning or serving its bytes, or replacing it, is still a violation. Two things
that used to pass now fail: the published root under another key or height, and equivocation evidence without two
valid signatures.

## Second reading of the exemptions

Each was compared with the promise's wording. Simulated.

| Exemption | Was | Is |
|---|---|---|
| `producer_down` | No single node held the witness, which excuses a network that fails to assemble the uploaded stripes | The chunks that connected running nodes received are no full copy |
| Its `lost_publish` rule | One node got the witness in the end | Every waiting node did |
| A producer that has just restarted | Up to 2 s more | None: the 2 s concern who must receive, and the list of uncovered blocks is closed |
| `too_many_faults` | Throttled nodes counted toward the 20% | They only stop being due themselves |
| `links_too_slow` | One node behind slow uplinks exempted the block | Only that node. Path delay and the total uplink still bind for the block |
| `descheduled` | | Unchanged: a replaced signer's commitments must not be served, so they cannot be owed |

Of 1,500 random scenarios (`--seed 200000`) one became late: 200379, with throttled and trickling nodes. I expected
the restarted producer to need its extra time, and it does not. With 150 nodes, 60 MiB and `crash_after_publish` at
100 to 2,100 ms (22 runs), the first block after the restart took 740 to 966 ms, also when the process had started
only milliseconds before. A crash at 560 ms is exempt and one at 600 ms is on time. The interrupted block itself
arrives after 2.8 to 10.8 s.

## Second reading of two changed tests

**The 2 s for a returning node (`tests/chain.py`)** is the promise's own figure, counted from before the process is
spawned. But the test had two gaps. Its validator began to read only when the relay was ready, so a relay that
needed 10 s would have passed; it now begins when the API responds. Reads within the 2 s had no deadline; they now
have 1.5 s from the end of it.

**Two processes with one identity.** The requirement is one stable connection or a clear error, and not that the
first process wins a tie. Both process tests assert the error and a delivery, so the change was right. Stability
was asserted only by the core test, which despite its name accepted either survivor and never started the two
together. It now requires the first one's connection to last, and a second test covers the tie.

## Second reading of the failure cases

Every case had a test that asserts its result, but six tested only one of the named variants. The added tests all
passed at once: a single leaf that no bytes match, a schedule that lags across a rotation in a managed topology, a
producer whose peers all crash, a peer that reads slowly, and a flooder that changes its address. The test of chunks
that cross a cancel never showed that one had; the failover test now asserts both the cancel and the later bytes.

## Independent scenarios

The random sweep has small networks and witnesses of at most 4 MiB, so no uplink is ever full in it. These runs
cover what it lacks. Simulated, except the last two rows: one 32-core AMD EPYC machine at a load average of 15 to 40.

| Runs | Network | P1, P2, P4 or P5 broken | With a P3 violation |
|---|---|---|---|
| 29 written for one weakness each | 1,000 nodes, up to 100 MiB | 0 | 7 |
| 150 random, at most 20% faulty | 60 to 200 nodes in six regions, up to 60 MiB | 0 | 38 |
| 100 more, after the first fixes | the same | 0 | 11 |
| 60 more, at 251dca5 | the same | 0 | 3 |
| `sweep --count 5000 --seed 300000` | small | 0 | 87 of 14,233 blocks late |
| 60 random on `local` and `netns` | 10 or 15 processes, up to 4 MiB | 0 | 1 |
| 18 written by hand on `local` and `netns` | 5 to 20 processes, up to 128 MiB | 0 | 4 |

A relay changed to accept any signer fails `scenarios/independent/replaced-forger.toml` with `unsigned_commitment`.
The unchanged one passes it on `sim` and `local`, with the equivocation evidence that seed 77926 had.

Worst block in ms, simulated, 60 MiB. The files are in `scenarios/independent/wide-area`.

| Scenario | When found | At 251dca5 |
|---|---|---|
| `neighbors-disk-full` | 4,870 | 1,406 |
| `neighbors-corrupt` | 4,456 | 1,336 |
| `throttled-third` | 3,338 | 1,352 |
| `instant-restarts` | 2,410 | 1,376 |
| `evicting-readers` | 4,533 | 1,144 |
| `private-producer` | 8,677 | **1,519** |
| `after-equivocation` | 9,296 | **1,582** |
| `mixed-floods` | 1,994 | **1,899** |
| `lossy-sentries` | 4,965 | **4,921** |
| `after-bogus-commitment` | 16,233 | **5,927** |

**One collapse lies behind the worst cases.** When a producer stops pushing a witness, every neighbor requests the
missing chunks from it, and 75 to 97% of what it then sends are chunks that it has sent before. After an
equivocation it never began: its own header was late, so replies for the previous block outranked the new one. Next
block over six seeds, 120 nodes:

| Change | ms |
|---|---|
| None | 992 to 10,384 |
| An equivocated block goes to the background | 983 to 6,823 |
| A node's own block counts as having its header (chosen) | 923 to 1,317 |
| Both | 928 to 1,399 |

The violations with real processes:

- `flood_commitments` with `count` 50,000 exhausts the producer's budget of useless bytes at its peers. Its next
  blocks are never delivered within the run, and it receives none; 30,000 is on time. The cap forces this from about
  95,000 on. The checker has no exemption for it, because the threshold would be the relay's own constant.
- With 8 MiB caches, old bodies that a node fetched for a returning peer evicted a newer one that awaited its header.
  At 251dca5 that scenario still has one late read.
- With witnesses of 128 MiB, two readers a second and the machine overloaded, one block took 2,816 ms, and two reads
  ended 274 and 296 ms after a late header. The simulator did not reproduce the first, and the cause is unknown.
  Resident memory peaked at 496 MiB in these runs.
