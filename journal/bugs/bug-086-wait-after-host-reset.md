# Bug 86: `wait_for_witness` did not survive a reset of the relay's host

Found by a language model testing the API and the clients.

**Symptom.** The relay was back with the witness after 1 s, and the wait failed at its timeout.

**Cause.** A client that waits for a response sends nothing, so it gets no RST.

**Fix.** Client sockets send a TCP keepalive probe every 2 s. While a session's `/healthz` has no answer, it sends another every 2 s,
because TCP's backoff would notice the host's return many seconds late.

**Cost.** Two small packets per idle connection every 2 s.

**Tests.** `read_fails_if_the_other_host_has_forgotten_the_connection` in `crates/client/src/connection.rs`;
`request_that_an_absent_host_never_answers_does_not_block_the_session` in `crates/relay/tests/node/session_faults.rs`.
