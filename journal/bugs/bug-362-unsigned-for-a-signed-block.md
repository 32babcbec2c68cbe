# Bug 362: a session reported `signed: false` for a block that it had signed

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** Of 60 Go publishes whose deadline ended the attempt that signed, 9 to 17 had `Signed == false`.

**Cause.** The error wrapped the refusal of an earlier attempt. All three sessions also passed on a refusal that followed an attempt without an answer, which could still
sign.

**Fix.** A session counts, for each block, the attempts that the relay has not refused without a signature. While that count is above 0, `signed` is true.

**Cost.** An attempt whose connection was refused counts too, so `signed` can be true for a block that has no signature. That permits only the same bytes, which is safe.

**Test.** `test_signed_is_false_only_if_no_attempt_can_have_signed` in `tests/test_conformance.py`.
