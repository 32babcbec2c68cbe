# Bug 172: A client that half-closed got no response

**Found by** a language model testing the API.

**Symptom.** After a complete publish and `shutdown(SHUT_WR)`, the connection ended without a response, although the block could be signed.

**Cause.** By default, hyper ends a connection at the client's FIN.

**Fix.** The server allows half-closed connections. That alone would keep abandoned reads waiting and downloading, so each wait watches the socket,
and a FIN cancels it (`api/half_close.rs`).

**Cost.** A half-closed call that has to wait still gets no response: TCP does not show whether its client has gone.

**Tests.** `answers_a_client_that_half_closes_after_its_request` and `closed_connection_cancels_a_waiting_read` in `crates/relay/tests/node/requests.rs`.
