# Bug 384: `synchronize` reported only one of several rejected updates

**Found by** a language model that wrote none of the code, testing the clients on real processes, from the code.

**Symptom.** After two rejected rosters, one call failed, and the next succeeded.

**Cause.** Each client took the first error, and cleared the list.

**Fix.** Each call removes only the error that it returns.

**Cost.** One call for each rejected update.

**Test.** `test_synchronize_reports_each_rejected_update` in `tests/test_conformance.py`.
