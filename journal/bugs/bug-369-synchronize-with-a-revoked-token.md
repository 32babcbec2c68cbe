# Bug 369: `Synchronize` succeeded at a relay that refused the token

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** The relay lost its disk and its token. The Go and Python sessions reported success, and the relay had nothing.

**Cause.** With nothing due they asked only `/healthz`, which ignored `If-Relay-Instance` without a valid token.

**Fix.** That precondition applies without a token too. `Synchronize` sends the view, as in Rust, whose answer also confirms the token, the epoch and every earlier write.

**Cost.** One upload of the view for each `Synchronize`.

**Test.** `test_synchronize_fails_with_a_revoked_token` in `tests/test_conformance.py`, and `test_other_instance_is_refused_without_a_token` in `tests/test_openapi.py`.
