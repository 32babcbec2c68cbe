# Bug 557: an orphaned Python worker that had posted a header undid corrections

**Found by** a language model that wrote none of the code, testing the fix of [bug 426](bug-426-orphaned-worker-undoes-corrections.md) on real processes.

**Symptom.** That of bug 426, after one `post_headers` in the worker while its parent was alive.

**Cause.** Any chain call marked a child as the owner's successor for ever.

**Fix.** The mark is deleted. A child takes over only within a chain call that finds the owner released, which includes one that was waiting for the parent.

**Cost.** After its parent's exit, a child gives a new relay process the view only from its next chain call on. Until then its reads there fail retryably. A worker that posts a header after its parent's exit still takes over: its calls equal those of a daemon.

**Test.** `test_orphaned_worker_resends_nothing` in `tests/test_python_fork.py`.
