# Bug 413: mismatches, queries and probes read uncounted bytes

**Found by** a language model that wrote none of the code, testing faulty peers on real processes.

**Symptom.** A banned stranger made a relay read over 1 GiB in 10 s with TLS padding, a member 14 GiB in a query, and a probe 1.5 GiB in trailing bytes. Nothing was charged.

**Cause.** The handshake's byte limit was removed before a mismatch's hello was read. Query sessions had no limit, and a probe was charged the length that its frame stated.

**Fix.** The limit stays until a session is established. `Session::receive_message` reads at most what one frame can need, at both ends. A probe is charged and paced by the bytes read from the socket.

**Cost.** A probe pays for TLS overhead too, about 0.2% with frames of 64 KiB.

**Tests.** `hello_of_a_mismatch_is_read_within_the_limit_of_the_handshake` and `message_is_read_within_a_limit_on_its_wire_bytes` in `crates/transport/tests/handshakes.rs`; `charges_the_trailing_bytes_of_a_request_like_padding` in `crates/relay/tests/node/probes.rs`.
