# Bug 348: a holder that trickles prevents the search for others

**Found by** a language model that wrote none of the code, testing faulty peers on real processes.

**Symptom.** One peer claimed an old witness of 20 MiB, and sent a valid chunk every 0.3 s. The read ended with 404 after 30 s. An honest peer that held the witness, or could fetch it, was never asked.

**Cause.** Only a stall widened the search, and any chunk reset its timer. A range also took the peers whose pages of holdings had arrived first as its only sources.

**Fix.** A download searches as a stalled one does if, in one deadline, it gains less than a quarter of its witness and fills less than a sixteenth of the downlink. Time in which it waits for another download, its own link or a core does not count.
It keeps its priority, and later downloads no longer wait for it. A holder whose page arrives later joins the open downloads of a range.

**Cost.** Where the only holder is really that slow, the reader's neighbors fetch the witness too, within their budgets for such downloads. A holder that stays just above the limit still makes a read take 6 s, or 16 times its link time.
[Bug 353](bug-353-slow-holder-makes-all-nodes-fetch.md) has since lowered the limit for those fetches.

**Tests.** `old_witness_is_fetched_through_another_peer_if_its_holder_trickles` and `holder_whose_page_arrives_second_joins_an_open_prefetch` in `crates/protocol/tests/rules/false_claims.rs`.
