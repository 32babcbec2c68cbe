# Bug 452: a failed roster download excluded its source for 30 s

**Found by** a language model that wrote none of the code, testing the operator's tools on real processes.

**Symptom.** A roster that cancelled its predecessor within 50 ms reached no other node for 30 s. A wiped relay beside seven pending rosters was unready for 29 s. A pause of the only holder had the same effect.

**Cause.** Every download that ended without a roster excluded its peer for 30 s, even the only holder, and even if this node had refused the roster with `TooManyPending`.

**Fix.** A failure only gives other peers priority: without another offer, the peer is asked again after 1 s, and a new offer interrupts that attempt. Only a false page still excludes it. A download ends when its peer withdraws the offer. A roster beyond the pending limit is fetched again after the next roster change.

**Cost.** A peer that withholds a roster which nobody else has gets a request every 4 s instead of every 30 s, until its wasted budget is exhausted.

**Tests.** `crates/roster-exchange/tests/exchange/failed_downloads.rs`.
