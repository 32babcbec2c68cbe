# Bug 559: Web3Signer's probe used an exported key

**Found by** a language model that wrote none of the code, testing the fix of [bug 425](bug-425-gaps-in-fixes.md) on real processes. No release has it.

**Symptom.** After `key export`, a relay still requested the probe's signature, although the key must sign nothing there.

**Cause.** The probe did not depend on the signing record.

**Fix.** Without a record it only lists the server's keys. The first signature follows an import.

**Cost.** None.

**Test.** `test_web3signer_is_not_asked_for_a_signature_without_a_record` in `tests/test_keys.py`.
