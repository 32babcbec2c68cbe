# Bug 224: a shared signer refused a standby's repeat as `finalized`

**Found by** a language model checking recorded histories of real processes.

**Symptom.** A standby published the bytes that the primary had signed, above its own finality, and got 409 `finalized`. The manual says that
the same bytes succeed.

**Cause.** The signing record checked the highest finality that any relay had reported before it looked for the same commitment.

**Fix.** A recorded commitment is signed again at any height: the signature is the same. Other bytes and new blocks are refused as before.

**Test.** `standby_cannot_sign_below_the_finality_of_the_primary_until_a_reset` in `crates/relay/tests/node/signer.rs`. It now shows
the effect of the reset with a new block, because a repeat needs none.
