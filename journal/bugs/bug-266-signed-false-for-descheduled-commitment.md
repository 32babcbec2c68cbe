# Bug 266: `signed` was false although the relay held its key's commitment

**Found by** a language model checking its record of requests under load.

**Symptom.** A producer had lost its signing record and recovered a commitment from a peer. After a failover, a publish of that block got `signed: false`.

**Cause.** The relay looked up only the scheduled producer's commitment, and for its own keys only their records.

**Fix.** It also looks for a commitment or a tombstone of each of those keys.

**Test.** `signed_is_true_for_a_descheduled_commitment_that_the_record_lacks` in `crates/relay/tests/node/signing_records.rs`.
