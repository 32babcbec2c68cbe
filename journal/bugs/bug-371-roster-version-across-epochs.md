# Bug 371: a higher epoch kept a wrong `roster_version`

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** The Go and Python sessions sent the wrong version again, and the relay was never ready after its next restart.

**Cause.** Their merge carried the field into the new epoch.

**Fix.** A higher epoch replaces the whole view.

**Cost.** None.

**Test.** `test_higher_epoch_replaces_the_roster_version` in `tests/test_conformance.py`.
