# Bug 572: a search in a roster stops after two hops

**Found by** a language model that wrote none of the code, testing the fix of [bug 570](bug-570-stalled-read-recruits-roster.md).

**Symptom.** After a partial partition, a witness three hops away took 23 s, 90 s, or over 150 s.

**Cause.** A neighbor searches at the fifth request, after 7.6 s. A download for another member closed after 7.5 s, so it never sent that request.

**Fix.** Such a download stays open for 13.5 s, [once in two minutes for each witness](../fetches-for-members.md#further-hops-and-further-reads).

**Cost.** Three hops take 15.8 s (one machine, one run), against 0.3 s in 0.5.0. Beyond four hops, a read can need several such rounds (by reading). A search for a lost witness crosses the whole roster.

**Tests.** `member_reads_from_a_holder_that_is_three_or_four_hops_away` and `searches_for_a_lost_witness_end_after_the_read` in `crates/protocol/tests/rules/rare_witnesses.rs`.
