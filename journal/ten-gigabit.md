# Links of 10 Gbit/s

The corpus family `ten-gigabit` has a target of 260 ms. The new core took about 470 ms, where the release `d7c1c22`
has a median of 313 and a worst block of 444 (30 cases from seed 900000). After `bdc1fba` it has **315 and 381**
(seeds 0 to 7, 109 to 693 nodes). **Every block still misses the target.** All figures are simulated, on hosts with
two cores. The two versions ran on different seeds.

## Causes

1. **Every duration shrank with the link's rate.** A batch of 36 chunks takes 20 ms at 1 Gbit/s, and had a floor
   of 4 ms. Request timeouts, the wait before a distant offer counts, and the origin's margin before a repeat all
   derive from it. But the event loop does not get faster with the link. Nodes took their own backlog for loss and
   requested chunks from other regions: 24 copies crossed regions, against 11 afterwards. Now a link above 1 Gbit/s
   shortens no duration.
2. **Padding opened windows for a rate that no event loop reaches.** Each node received 146 to 170 MiB, and some of
   it was still arriving during the first block. Windows are now sized for at most 4 Gbit/s, which takes 60 MiB.
3. **The origin scattered to distant peers.** Their chunks need a whole round trip to return to the origin's region,
   and the scatter lasts only 53 ms. With a producer in London, Frankfurt held the witness after 287 ms and Singapore
   after 248. The penalty for distance failed for two reasons. A turn left over from the previous witness outweighed
   it. And each chunk moved a near peer's turn by 20 ms, so the near peers soon ranked behind the distant ones. Now the
   penalty counts from the present, and a turn moves by at most 72 chunk times of the uplink.

## What each change gains

`witness-testnet corpus --family ten-gigabit --seed 0 --count 4 --max-nodes 150` on `c1481fd`, 12 blocks. CPU and
control frames are per node and block.

| Change | Median ms | Worst ms | Download | Control frames | CPU ms | Copies between regions |
|---|---|---|---|---|---|---|
| None | 469 | 485 | 1.08 | 1,317 | 170 | 24 |
| Batch of 20 ms alone | 359 | 407 | 1.01 | 741 | 143 | 11 |
| Less padding alone | 477 | 509 | 1.09 | 1,337 | 169 | 24 |
| Penalty from the present alone | 463 | 489 | 1.09 | 1,192 | 165 | 26 |
| Batch and padding | 350 | 370 | 1.01 | 740 | 140 | 11 |
| Batch and penalty | 347 | 468 | 1.01 | 720 | 142 | 11 |
| Batch, padding and penalty | 347 | 370 | 1.01 | 718 | 139 | 11 |
| The same with turns of 2 ms | 295 | 358 | 1.04 | 618 | 134 | 12 |
| The same with turns of 6 ms | 301 | 350 | 1.03 | 618 | 134 | 12 |
| **`bdc1fba`**, with turns of 4 ms | 298 | 363 | 1.04 | 618 | 134 | 12 |

Only the penalty also acts on links of 1 Gbit/s. Median / worst in ms, with at most 120 nodes. Other commits lie
between these two, so the middle column isolates the rule.

| Family, seeds | `c1481fd` | With the penalty | `bdc1fba` |
|---|---|---|---|
| `reference`, 0 to 5 | 802 / 824 | 804 / 830 | 804 / 830 |
| `small`, 0 to 5 | 304 / 412 | 288 / 383 | 286 / 383 |
| `failures`, 0 to 5 | 845 / 1,005 | 856 / 967 | 860 / 966 |
| `attacks`, 0 to 5 | 1,006 / 1,264 | 1,034 / 1,297 | 1,034 / 1,360 |
| `attacks`, 40 to 55 | 981 / 1,394 | 968 / 1,257 | 973 / 1,272 |

In the experiments the penalty also applied to repeats. In `bdc1fba` it applies to the first pass only.

## Wrong guesses

On seed 2 (470, 456 and 498 ms), none of these brought a block below 440 ms: four times the padding, which tests
for cold windows; no repeats by the origin; a fixed rate estimate; four times the pacer's burst; four times the
request window; longer request timeouts; four pushes per region; eight cores. After the fix of the batch, more
frequent offers, three pushes per region and requests in index order each changed the median by at most 3 ms. Padding
for 2 Gbit/s is too little: 351 / 440 against 319 / 361. Push credit was not varied.

## The remaining bottleneck is CPU

Seed 3 with 300 nodes has a network floor of 158 to 164 ms. Its worst of three blocks on `bdc1fba`:

| Hosts | Worst ms | Relay CPU ms per block |
|---|---|---|
| 2 cores | 308 | 136 |
| 8 cores | 264 | 133 |
| 2 cores, twice as fast | 228 | 70 |
| 2 cores, ten times as fast | 210 | 17 |

The first chunk reaches the farthest region after about 150 ms. The relay, the kernel and the validator's read then
need about 200 ms of CPU in the model, or 100 ms of two fully used cores. So 260 ms is close to the limit of such a
host. Reaching it needs a lower cost per chunk, for example several chunks per write call. That was not tried.
