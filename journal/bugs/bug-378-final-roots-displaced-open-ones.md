# Bug 378: a long range displaced the roots of unfinalized blocks

**Found by** a language model that wrote none of the code, testing the clients on real processes, from the code.

**Symptom.** After a range of 131,072 old blocks, a session no longer knew the roots that protect an emptied relay.

**Cause.** Roots left in the order of their insertion.

**Fix.** The oldest final ones leave first.

**Cost.** Up to 4,096 more entries, which are dropped together.

**Test.** `TestFinalRootsDisplaceNoUnfinalizedOne` in `clients/go/session_test.go`, `final_roots_are_bounded_and_displace_no_unfinalized_one` in
`crates/client/src/session/blocks.rs`, and `test_final_roots_displace_no_unfinalized_one` in `tests/test_python_client.py`.
