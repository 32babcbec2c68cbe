# Bug 148: A refused first start had already converted the stores

Found by a language model testing the fixes of storage and signing.

**Symptom.** The new release refused to start because of a damaged record in the key's directory. The earlier release then refused
format 2.

**Cause.** `state.redb` and the key's record were converted before the other records were read.

**Fix.** A relay and a signer check the records of all keys, without a write, before they open any store.

**Cost.** A start reads each record up to twice more. A start that fails later, such as on a port in use, has still converted the
stores.

**Test.** `a_start_that_a_record_prevents_converts_no_store_and_names_the_remedy` in `crates/relay/tests/node/signing_records.rs`.
