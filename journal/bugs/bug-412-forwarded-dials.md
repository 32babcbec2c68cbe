# Bug 412: a forwarded dial counted as the dialer's connection

**Found by** a language model that wrote none of the code, testing faulty peers on real processes.

**Symptom.** A peer without any key forwarded an honest node's dial to a third relay, which then refused the real connection as a duplicate. That isolated a producer, or let a wiped node deliver a second witness.
A stale address had the same effect without an attacker: `doctor` reported a duplicate identity at healthy hosts.

**Cause.** The dialer compared the listener's identity after it had authenticated itself. The listener admitted any authenticated dialer, and took any byte for liveness.

**Fix.** The dialer's verifier refuses another identity before the dialer's own key is sent, also for queries and the signer. The listener requires its own dial hint, which 0.5.0 already sends and signs with the handshake.
A silence ends only with an authentic TLS record. [The decision](../connection-binding.md) lists the places.

**Cost.** One X25519 operation for each accepted connection. A dialer without a hint is refused. Very slow connections needed [a further rule](bug-424-slow-connection-never-completes-record.md).

**Tests.** `crates/transport/tests/handshakes.rs`: `dialer_does_not_authenticate_to_another_identity`, `listener_accepts_only_a_dial_with_its_own_hint` and `bytes_that_complete_no_record_do_not_end_a_silence`.
