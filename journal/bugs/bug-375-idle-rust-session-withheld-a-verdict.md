# Bug 375: an idle Rust session never sent a refused verdict again

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** The relay was emptied while the session only followed events. It got the view, and never the `invalid` verdict.

**Cause.** The follower delivered once for each connection, before the relay could have the commitment.

**Fix.** While the stream is polled, the session probes and delivers once a second, as in Go and Python.

**Cost.** One request a second.

**Test.** `test_idle_session_gives_its_state_to_an_empty_relay` in `tests/test_conformance.py`.
