# Bug 364: the Go and Python sessions took a 507 for success

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** With a full disk, an `invalid` verdict, its finality and `Synchronize` succeeded. After a restart the evidence was gone.

**Cause.** A 507 counted as stored, so that reads could continue. The finality then pruned the verdict. Rosters and views were confirmed likewise.

**Fix.** A 507 marks an update as applied, which suffices for reads, and as unwritten. Its call repeats it, and only a stored finality prunes.

**Cost.** While the disk is full, a verdict, finality, view or roster takes its whole timeout, and then fails retryably.

**Test.** `test_update_is_pending_after_a_507` in `tests/test_conformance.py`.
