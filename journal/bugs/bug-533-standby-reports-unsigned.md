# Bug 533: a standby reports a block as unsigned that its primary then signs (open)

**Found by** a language model, reviewing its own fix of bug 443.

**Symptom.** A refusal at the standby has `signed: false`. A publish that was in progress at the primary then signs, so other bytes get 409. The key signs only once.

**Cause.** The signer learns of a publish only with the request for its signature.

**Fix.** None. A primary could register each upload with the signer, but a request that is still in a kernel or a proxy is known to nobody.
Only a signer that refuses the primary after the standby's query could exclude that, and a refused request at a standby would then stop a working primary.

**Test.** The expected failure `standby_reports_no_block_as_unsigned_that_its_primary_can_still_sign` in `crates/relay/tests/node/signer.rs`.
