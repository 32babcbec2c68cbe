# Bug 646: a starved node waits for replies from other regions

**Found by** a trace of a simulated host with 68% steal time.

**Symptom.** It requested a tenth of a witness from distant peers although near ones offered those chunks. Those replies were among its last.

**Cause.** Its wide window exceeded the queues that it may build at its near peers, and distant ones got the rest.

**Fix.** It asks no distant peer while its near holders have replied at 30% of its downlink's rate ([the measurements](../fewer-offers.md#starved-nodes)).

**Cost.** A chunk that its whole region lacks reaches it through a neighbor, or once the near holders have nothing else for it.

**Test.** `only_fast_replies_of_near_holders_replace_distant_ones` in `crates/transfer/src/scheduler/holders.rs`.
