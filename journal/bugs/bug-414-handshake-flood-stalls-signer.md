# Bug 414: replayed handshakes stalled the signer

**Found by** a language model that wrote none of the code, testing faulty peers on real processes.

**Symptom.** 11,000 replayed ClientHellos a second from one address made publishes take 5 s, and the signer grow to 520 MiB.

**Cause.** The signer had an accept loop of its own, without the relay's limits on the rate and the bytes of handshakes.

**Fix.** Both use `HandshakeGate`. A relay sends its dial hint to the signer too, and so has an allowance that no flood from its own address can use.
A listed relay's handshake is refunded, and it dials at most 48 times at once, so concurrent publishes do not exhaust that allowance.

**Cost.** A relay of 0.5.0 sends no hint to a signer, so it shares the allowance of its address: 64 handshakes at once.

**Test.** `signer_limits_the_handshakes_of_strangers_and_still_serves_its_relay` in `crates/relay/tests/node/signer.rs`.
