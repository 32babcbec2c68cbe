# Bug 570: a stalled read makes the whole roster download the witness

**Found by** a language model that traced [bug 246](bug-246-restarts-saturate-shared-cores.md), and by another that wrote none of the code, testing at scale.

**Symptom.** After a fifth of 800 relays on 32 cores had restarted, blocks took up to 16 s, and each node downloaded 1.7 copies.

**Cause.** `open_for_offer` started a download for any peer whose own had stalled. That download stalled too, and asked further peers. A busy reader did not dial the holders.

**Fix.** A member [fetches for another](../fetches-for-members.md) only from peers that the other cannot dial, until that has gained no chunk for 6 s. A reader without a source dials even if it is busy.

**Cost.** A witness whose only holder is an unexpected one, or cannot be dialed, takes 8 s or more.

**Tests.** `crates/protocol/tests/rules/rare_witnesses.rs`, where five of seven fail without the fix, and `reads_of_evicted_witnesses_on_busy_hosts_do_not_spread_to_other_nodes` in `tools/simulator/tests/promises/restarts.rs`.
