# Bug 86: `wait_for_witness` did not survive a reset of the relay's host

Found by a language model testing the API and the clients.

**Symptom.** The relay was back with the witness after 1 s, and the wait failed at its timeout.

**Cause.** A client that waits for a response sends nothing, so it gets no RST.

**Fix.** Client sockets send a TCP keepalive probe every 2 s.

**Cost.** Two small packets per idle connection every 2 s.

**Test.** `read_fails_if_the_other_host_has_forgotten_the_connection` in `crates/client/src/connection.rs`.
