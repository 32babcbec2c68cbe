# Bug 44: an expired announcement closes its height for good

**Found by** a language model that tried the known limits on real processes.

**Symptom.** At 131,072 unfinalized commitments a node without headers dropped the lowest. Their headers did not bring them back, and reads
got `pruned`.

**Cause.** The node forgot its choice, and closed the height to the signer so that it could not choose differently.

**Fix.** An expired choice keeps the digest of [bug 6](bug-006-old-witness-unreadable.md). Its header, or a peer's lookup, admits the same
commitment again.

**Failed attempts.** The test first failed for another reason: a node that started with a full store waited 5 s for its next scan, although
it had not scanned yet.

**Cost.** Memory is finite, so the height is still closed once 131,072 later choices have been removed too: after six days without finality.

**Tests.** `header_recovers_an_expired_commitment_and_no_other` in `crates/commitment-store/tests/rules/retention.rs`.
