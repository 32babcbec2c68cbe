# Bug 77: late blocks with mixed link rates, and with several kinds of adversary

**Open. Reported** in a review of the release, without its scenarios: simulated rosters of 600 to 1,000 nodes took 1,964 ms with mixed link rates, and 1,651 with several adversaries.
A language model wrote scenarios of both kinds. Figures are simulated, the worst block in ms, one seed each.

## Mixed link rates: reproduced

| 600 nodes | Worst |
|---|---|
| 500 Mbit/s to 10 Gbit/s in every region | 1,310 |
| Three regions with mostly 500 Mbit/s | 1,458 |
| Also uplinks of 250 Mbit/s, and nodes of 100 | **1,528**; one slow node also missed its bound of 7,541, at 7,715 |
| Uplinks from 100 Mbit/s and downlinks from 450, one block | **1,509** |
| The same with 430 and two blocks: `load/slow-uplinks` | **1,577**, at 2 of 599 nodes |

**Cause.** The late nodes have the slowest downlinks in the region of a 10 Gbit/s producer. The same rate an ocean away takes 1,436. The scatter gives each recipient equal turns, whatever its uplink, until its chunks
have proved to spread slowly. One traced node got 11 scattered chunks and made 337 pushes of them, which filled its uplink from about 170 to 540 ms. Meanwhile it received
about 40 chunks in 100 ms, where its link carries 77. From 600 ms its downlink was full, so it could not make up for that. Its requests waited up to 400 ms at neighbors whose slow uplinks were full of pushes too.
The underused downlink widened its request window fourfold. That later overflowed the link's buffer, and each loss cost a distant reply a round trip.

**Fix.** A recipient whose uplink in the roster is below the median skips turns in proportion. The window halves in each period with a queue that the wait for a core does not explain.
With a third of the nodes, seeds 1 to 3 took 1,543 to 1,599 before and 1,433 to 1,485 after. At full size, seeds 1 to 4 take 1,437 to 1,472, where the announcement and the bytes need about 1,400.

**Cost.** Typical nodes make the pushes that slow ones no longer do.

**Still open.** In `load/uneven-links` and `load/uneven-links-rotations`, a distant node of 400 Mbit/s gets the announcement at 147 and needs 1,334 for the bytes. With a full downlink throughout, it holds them at about 1,510.

**Failed attempt.** With no pushes from nodes below 640 Mbit/s, the case of 1,509 took 1,640.

**Tests.** `load/slow-uplinks` and `load/mixed-link-rates`, which has the first row's rates. The two open files are expected failures in `.ci/late-scenarios`.

## Several adversaries: not reproduced

| Scenario | Worst |
|---|---|
| Five kinds at once, aimed at the producer's peers and the busiest of 600 nodes: `attacks/simultaneous-adversaries` | 1,149 |
| Three kinds take 90% of the producer's region, and then its peers | 1,184 |
| Two kinds take 97% of a distant region, and two take the producer's peers in mid-block | 1,174 |
| The first row's adversaries among 60 nodes, from 0 to 500 ms into the first block: eight seeds from 9300001 | 1,010 |
| `sim-mixed-adversaries` and `sim-adversaries-at-rotation` of `d7c1c22`, with 1,000 nodes | 1,107; 1,138 |
| Two to four random kinds take a fifth of 100 nodes, at random times, mostly the producer's peers or the busiest: 60 seeds | 1,109 |
| The same among 300 nodes, with the producer in Tokyo: 11 seeds | 1,103 |

With a third of 100 nodes behind sentries, 3 of 11 such scenarios were late. In the one that was examined (5,635), one remaining sentry sent five copies. Crashes have that effect too, so it is counted under [bug 76](bug-076-late-blocks.md).

So this half has no known cause and no expected failure. [Bug 119](bug-119-chunks-pushed-to-flooders.md) is a regression of the same period that slowed blocks beside flooders, but it is not shown to be the cause.
