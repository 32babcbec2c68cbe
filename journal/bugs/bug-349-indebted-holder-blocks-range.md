# Bug 349: a holder that rejects and offers again keeps a range waiting

**Found by** a language model that wrote none of the code, reading it while testing faulty peers. It was reproduced only in a unit test: in virtual time, 50 repeated offers a second did not build up the debt.

**Symptom.** A range opens no further download, and queries no peer.

**Cause.** Requests that bring no chunk add to a debt, which has no limit. While the only claimed holder was in debt, `Holdings::find_holders` answered `Pending`.

**Fix.** A holder is awaited for at most 1 s of continuous debt. The download then opens with a query, as if no holder were known.

**Cost.** None: the debt to an honest holder ends sooner.

**Test.** `holder_whose_requests_bring_no_chunks_is_awaited_for_a_limited_time` in `crates/protocol/src/holdings.rs`.
