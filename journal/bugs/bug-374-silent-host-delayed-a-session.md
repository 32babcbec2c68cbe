# Bug 374: a reset host delayed a session by up to 11 s

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** A Python read returned 11 s after the relay had the witness. After an absence of 8 s, an idle Go or Python session took 2.9 s to deliver the view.

**Cause.** Python set no keepalive. The poll of both waited behind silent requests, and for TCP's backoff.

**Fix.** Python sets keepalive. The poll has a timeout of 1 s and waits for nothing else, and a new instance ends every request to the former one. After absences of 8 to
8.7 s, the view arrived within 0.05 to 0.96 s in all three languages.

**Cost.** None.

**Test.** `test_new_process_ends_a_silent_request` in `tests/test_conformance.py`.
