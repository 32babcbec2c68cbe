# The bounded scatter on 401 hosts

**The questions.** The [97 hosts](hosts-97.md) were too few to show what the bounded scatter was built for, and their runs began seconds after a start.

1. On 401 hosts, where [0.4.0](hosts-401.md) had 5 of 8 blocks late, is the last node faster, also with busy producers and with faults?
2. Is a network that has run for over a minute slower?
3. What do the relay and its kernel compute there, with 50 neighbors on real round trips?

One machine has neither steal time nor the cores for 401 relays at 60 MiB, and the simulator has twice missed what hosts showed.
401 is the size of the earlier series and of the target.

**Then, on 97 hosts.** Which of the request rules costs two thirds of the nodes their 25 to 57 ms? Do deeper windows help a host with much steal time?
Does such a host finish sooner if its cores never halt? Steal time cannot be produced on one machine.
Behind sentries and in a mesh, do the variants that the simulator prefers also win on those hosts?

Is a private node's occasional collapse to a fifth of its link caused by BBR on the short paths to its sentries? Only those hosts have the delay spikes that would show it.

**Then, with the resulting rules.** Do they hold on 401 hosts, in three alternating runs against 0.4.0 and the bare relay, with busy hosts among the producers?
And on 49 hosts at an MTU of 1,500, where a packet costs as much but carries a fortieth of the bytes?

**Method.** Virtual machines with 2 cores and 1 Gbit/s, an MTU of 60,000, and tunnels that use the same cores. Their processors differ by up to a factor of two.
`scenarios/targets/hosts-401.toml`: 60 MiB every 2 s, and a new producer every second block. Each row is one run, in this order. Times are ms, and CPU and steal times are per block at the mean host.

## The diagnosis, at `8badaca`

| Run | Median | Worst | 2/3 of nodes | Late blocks | Late reads | Relay CPU | Host CPU | Steal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| New | 1,656 | 2,962 | 897 | 6 of 8 | 9 | 252 | 951 | 444 |
| Bare relay | 1,544 | 1,957 | 1,008 | 5 of 8 | | 192 | 823 | 297 |
| 0.4.0 | 1,771 | 2,126 | 886 | 5 of 8 | | 257 | 1,028 | 436 |
| New, a fifth fails and returns | 1,687 | 2,309 | 946 | 6 of 10 | 17 | 285 | 1,071 | 494 |
| New, with `perf` on nine hosts | 1,366 | 1,525 | 867 | 1 of 8 | 1 | 239 | 925 | 338 |
| New, busy producers | 1,812 | 2,064 | 1,019 | 6 of 8 | about 410 | 248 | 999 | 398 |
| New, 74 s after the start | 1,786 | 3,171 | 919 | 6 of 8 | 12 | 249 | 933 | 524 |

- **The bounded scatter alone did not make the last node faster.** Nine tenths of the nodes had a block after about 950 ms, and each late read without a busy producer was at a host that lost
  most of its time to steal time. The cause on the relay's side was [its estimate of near peers](host-queues.md).
- **A busy producer is late before it signs.** Its upload and hashing took 112 to 178 ms instead of 30, and once 612, in which the whole relay did not run for 395. That one block was late at
  nearly every host. A first publish was no slower than a second, so the guess that it pays for fresh pages was wrong.
- **One run cannot answer question 2.** The older network's two thirds were 20 to 50 ms slower, but it also had the most steal time.

## What a late host does

`perf` sampled both cores every 2 ms. A sample that is missing is time that the hypervisor took. Milliseconds of both cores, from the first to the last chunk:

| Host and block | Elapsed | Missing | Idle | Tunnel and its kernel threads | Event loop | API thread and validator |
|---|--:|--:|--:|--:|--:|--:|
| 394, block 7 | 1,300 | 1,244 | 774 | 346 | 160 | 62 |
| 330, block 6 | 1,088 | 950 | 468 | 414 | 216 | 118 |
| 148, block 0 | 946 | 772 | 206 | 496 | 240 | 158 |

So such a host is idle in a fifth to over half of the time that it gets. One core is taken away with the relay or the tunnel on it, while the other has nothing to do.
The relay is about a third of the host's work. Of the event loop's 213 ms at the nine hosts, hashing and AES were 39, copies 18, and interrupts, wake-ups and timers about 55.

**Keeping the cores awake did not help enough.** A halted virtual core waits for the hypervisor at each wake-up. On 97 hosts, a host with much steal time in its previous block tossed a coin,
and then ran a busy loop at idle priority on both cores for 1.3 s. Reads of two runs of 20 blocks:

| Steal time before | Busy loop | Reads | Mean | 90% | 99% | Steal time in that block |
|---|---|--:|--:|--:|--:|--:|
| 19 to 35% | no | 293 | 840 | 910 | 1,005 | 615 |
| | yes | 338 | 863 | 925 | 1,065 | 369 |
| Over 35% | no | 168 | 906 | 1,027 | 1,634 | 984 |
| | yes | 182 | 890 | 990 | 1,357 | 512 |

Steal time halves, but the mean gains 16 ms at the busiest hosts and loses 23 at the others. The 99th percentiles are two reads each. That does not pay for two cores, so it was not built.
