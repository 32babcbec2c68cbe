# A policer's rate needs evidence from each upload

The uplink kept a policer's rate for 20 s, because [forgetting it](rate-controller.md#each-rule-alone) costs a block 90 to 220 ms on real processes.
But one upload cannot tell a policer from a congestion that ends a second later ([bug 410](bugs/bug-410-policed-rate-outlasts-loss.md)).

| Option | Result |
|---|---|
| Forget the rate when idle, as 0.4.0 did | Measured earlier: 1.35 to 1.53 s against 1.26 to 1.31 behind a policer |
| Raise the kept rate by half in each clear period | Not built. Loss shows one round trip later, when the rate is already the configured one, so it equals the first row |
| A shorter lifetime | Not built. Any lifetime above the block interval throttles the next block, and any below it is the first row |
| A probe at the configured rate | Not built. It confirms a rate of 100 Mbit/s on a link that is now policed at 500 |
| **A probe of one period at twice the rate, at the start of each upload** | Chosen. Its losses are repaired long before the last chunk, and the kept rate is never below half of the real one |

The probe is evaluated by delivered bytes, not by time, so a peer's claimed round trip cannot prolong it. Loss is summed over the upload for each connection: one lost packet in one chunk is already 2% of a sample.
An upload that never ends starts no probe, so it drops the rate after one deadline.

Simulated: a policer at 500 Mbit/s, 12 receivers, five blocks of 60 MiB, seeds 11 to 18. The mean and the worst of blocks 2 to 5, in ms; the first block is identical.

| Round trip | 0.5.0 | With the probe |
|--:|--:|--:|
| 20 | 1,177; 1,244 | 1,153; 1,185 |
| 100 | 1,231; 1,269 | 1,253; 1,279 |
| 227 | 1,404; 1,532 | 1,401; 1,545 |

On real processes the probe costs more than in the simulator. One machine, a policer at 500 Mbit/s and 100 ms, seven blocks of 60 MiB, three alternating runs, in s:

| | First block | Later blocks: mean; worst | Retransmitted segments |
|---|---|---|--:|
| 0.5.0 | 1.50, 1.60, 1.38 | 1.26; 1.29 | 1,800 to 2,100 |
| With the probe | 1.30, 1.39, 1.66 | 1.33; 1.46 | 9,500 to 10,200 |

That is nearly as many retransmissions as with a forgotten rate. [Bug 615](bugs/bug-615-probe-fails-to-confirm-policer.md) has the trace and the fix.

A policer whose bucket holds more than 60 ms of its rate passes the probe. Its rate is then found again in each block, as in the first row.
