# Bug 97: A publish succeeded although finality or a failover had overtaken it

Found by a language model testing the clients and the API.

**Symptom.** While a publish waited for its signer, its height became final or got another producer. The call still returned 200, and
the relay accepted a commitment at a final height.

**Cause.** The conditions of a publish were checked only before the signature.

**Fix.** They are checked again afterwards, under the lock that also hands the witness to the core.

**Cost.** None.

**Test.** `accepts_no_publish_whose_height_became_final_during_its_signature` in `crates/relay/tests/node/own_bodies.rs`.
