# Bug 441: A silent DNS server made `shutdown` fail

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** With a host name in `signer.address`, `shutdown` took 3.5 s and gave `StopTimeout`.

**Cause.** The lookups of the signer and of Web3Signer ran on the runtime's blocking threads, which the stop awaits.

**Fix.** `resolve_name` gives each a thread of its own, as the peers' lookups have.

**Cost.** One thread for each new connection to a signer.

**Test.** `shutdown_does_not_wait_for_the_lookup_of_a_signer` in `crates/relay/tests/node/embedding.rs`.
