# Bug 380: A forked worker undid its parent's corrections

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** A pool's worker only read a block, and the relay got a replaced header or an `invalid` verdict back. `synchronize` succeeded.

**Cause.** The child kept the updates that were pending at the fork, and sent them at its first call, in `Request-Sequence` queues of its own.

**Fix.** The parent delivers the inherited updates. No process sends an entry that another has corrected: see [the options](../session-guarantees.md#python).

**Cost.** A session has two more file descriptors, and maps 8 MiB, of which only the used pages take memory.

**Test.** `test_child_undoes_no_corrected_header` and `test_no_process_undoes_a_corrected_verdict` in `tests/test_python_fork.py`.
