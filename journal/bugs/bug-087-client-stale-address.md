# Bug 87: The client never connected if the first address dropped packets

Found by a language model testing the API and the clients.

**Symptom.** Every call to a host name with a stale first address timed out after 30 s.

**Cause.** Addresses were tried one after another, without a timeout.

**Fix.** The next attempt starts after a failure or 250 ms, beside the earlier ones.

**Cost.** None.

**Test.** `connects_although_the_first_address_drops_packets` in `crates/client/src/connection.rs`.
