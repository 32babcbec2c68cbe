# Bug 376: a garbage collection or a signal handler deadlocked the Python client

**Found by** a language model that wrote none of the code, testing the clients on real processes, and another that used it from the manual.

**Symptom.** A call never returned after a range that had met a restart. `close` in a SIGTERM handler hung in about one process of 50.

**Cause.** A finalizer or a handler ran in a thread that held a lock, and took it again. An exception from a handler could also leave a lock held, or the state half
changed.

**Fix.** A caller's thread takes no lock and changes no state: [the session's own threads do](../session-guarantees.md#python). A range closes its response when it ends.

**Cost.** Four threads instead of one, and 0.2 to 0.7 ms for each small call on a loaded machine.

**Test.** `collect_abandoned_ranges`, `call_in_signal_handler`, `raise_in_signal_handler` and `call_in_a_worker` in `tests/python_client_cases.py`.
