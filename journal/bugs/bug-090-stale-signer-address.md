# Bug 90: A stale address of the signer's host name blocked signing

Found by a language model testing the clients and the API.

**Symptom.** One address of the name accepted connections and closed them, and every publish got 503.

**Cause.** The relay raced only the TCP connections, and tried the handshake on the first.

**Fix.** Whole handshakes are raced, including the check of the identity.

**Cost.** A signer with several addresses sees abandoned handshakes.

**Test.** `reaches_a_known_address_although_a_stale_one_accepts_first` in `crates/relay/src/signer/client.rs`.
