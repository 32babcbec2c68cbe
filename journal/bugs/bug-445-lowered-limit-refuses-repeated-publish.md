# Bug 445: A lowered `max_witness_mib` refused the repeat of a signed publish

Found by a language model that wrote none of the code, testing the operator's tools.

**Symptom.** After a roster had lowered the limit and a witness's only file was lost, its repeated publish got a final 413, so the block stayed unreadable.

**Cause.** The publish checked the present limit, although the relay had a commitment of that length.

**Fix.** The upload may be as long as the block's known commitment. The present limit is checked before a new signature, so it also covers a roster that arrives during the upload.

**Cost.** None.

**Test.** `repeated_publish_restores_a_witness_above_a_lowered_limit` in `crates/relay/tests/node/rosters.rs`.
