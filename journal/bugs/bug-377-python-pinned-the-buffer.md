# Bug 377: a retried Python publish kept the caller's buffer exported

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** After one restart of the relay, resizing the producer's `bytearray` raised `BufferError`.

**Cause.** A raised error was a local variable of its own traceback's frame. That cycle kept the call's `memoryview`, and each retried read's witness, until a collection.

**Fix.** Views are released when the call ends, and no variable holds a slice. An error that is kept is a copy without a traceback.

**Cost.** None.

**Test.** `release_buffers` and `raise_in_signal_handler` in `tests/python_client_cases.py`.
