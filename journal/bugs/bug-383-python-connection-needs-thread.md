# Bug 383: A Python session failed when it could start no thread

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** At the task limit the background delivery ended permanently. With Python 3.12.2, `synchronize` in an `atexit` handler raised `RuntimeError`, and a pending verdict was lost.

**Cause.** Each connection was opened in a new thread, and the poll caught only `RelayError`.

**Fix.** The calling thread connects if no other can start. The poll survives any exception, and a partial start of the session's threads is resumed.

**Cost.** Without a thread, a name lookup or a connection to a silent host can outlast the call's timeout.

**Test.** `call_without_new_threads` in `tests/python_client_cases.py`.
