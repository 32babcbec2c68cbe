# Bug 271: invented lookups kept sentries dialing

**Found by** a language model reading the code. It was reproduced in virtual time.

**Symptom.** A roster peer sent a sentry one lookup a second for blocks that did not exist, at a final height. Within 10 s that sentry and the other sentry of
its private node went from about 20 connections each to nearly all 40 roster nodes.

**Cause.** Each forwarded lookup that found nothing at a final height started the search for holders. The second sentry got the lookup from the private node,
and took it for that node's own.

**Fix.** A roster node dials the holders itself, so its lookups start no search at other nodes. The flag `skips_search` carries that over the further hops.
For 3 s after a node's own demand, or a request without the flag, the search runs whoever has requested the round, so a roster peer cannot suppress it.

**Cost.** The flag takes the highest bit of `hop_limit`, in the unreleased extension `lookup`. A private or configured peer can still cause a search, within
the search's own limits, because it has no other way to the holders.

**Tests.** `invented_lookups_of_a_roster_peer_make_no_sentry_dial` and `lookups_of_a_roster_peer_suppress_no_search_for_a_private_node` in
`crates/protocol/tests/rules/old_blocks.rs`.
