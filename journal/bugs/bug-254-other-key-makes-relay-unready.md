# Bug 254: Another key of a signer made a relay unready

**Found by** a language model testing the operator's procedures. The fix of bug 212 caused it, so no release had it.

**Symptom.** After a key rotation, the signer lacked the old key and `signer.producers` still listed it. `/readyz` was 503 in every turn of the
working key, while each publish succeeded. A failed signing record of another key did the same.

**Cause.** The relay kept one error for its signer, and the signer refused the whole probe if any record had failed.

**Fix.** The reply to the probe has a result for each key, and readiness depends only on the next height's key. The warning stays.

**Test.** `readiness_depends_only_on_the_next_key_of_a_signer` in `crates/relay/tests/node/reports.rs`.
