# Bug 426: an orphaned Python worker undid corrections

**Found by** a language model that wrote none of the code, testing the fix of bug 381 on real processes.

**Symptom.** A pool worker survived its validator's SIGKILL. At each restart of the relay it resent its state from the fork, which undid the new validator process's failover or corrected verdict.

**Cause.** Any child took over the session once its parent had exited, also in its background poll.

**Fix.** Only a child that follows the chain takes over: one that has sent a view, headers or finality, or called `synchronize`.

**Cost.** An orphan that only reads fails retryably once the relay has restarted.

**Test.** `test_orphaned_worker_resends_nothing` in `tests/test_python_fork.py`.
