# Bug 381: A forked worker gave an emptied relay the view without the roots

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** After a lost disk and an equivocation, the relay accepted the second witness of a block that the parent had read. A daemonized program resent no root, roster or verdict.

**Cause.** The child forgot the delivered headers, still sent the view, and retried faster than the parent polls.

**Fix.** The child waits until its parent has initialized the relay process. It resends the inherited state once the parent has closed the session or exited. A count of forks tells a process from an ancestor with the same ID.

**Cost.** A call of the child waits up to 1 s for each new relay process, and for as long as the parent is paused.

**Test.** `test_child_leaves_the_view_to_its_parent` and `test_child_of_an_exited_parent_resends_the_inherited_state` in `tests/test_python_fork.py`. None covers a reused process ID.
