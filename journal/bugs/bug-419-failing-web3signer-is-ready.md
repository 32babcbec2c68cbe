# Bug 419: a Web3Signer that could not sign looked healthy

**Found by** a language model that wrote none of the code, testing the connectors to other software on real processes.

**Symptom.** The server listed the key, and answered each signature with 500 or too late, as when its key vault fails. Every publish failed, while `/readyz` was 200 and `status` had no warning.

**Cause.** Only the probe of the key list set the error.

**Fix.** A failed signature sets it too. The probe then repeats that request until it succeeds, and discards the signature. Otherwise a relay that a load balancer has dropped would never become ready again.
The commitment is already on record, and its publish was answered with `signed: true`. A probe with other data would make the key sign something that no record has.

**Test.** `test_web3signer_that_lists_the_key_but_cannot_sign_is_not_ready` in `tests/test_keys.py`.
