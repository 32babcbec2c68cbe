# Bug 532: a signer with over 800 keys answers no probe

**Found by** a language model, reading the signer's protocol.

**Symptom.** Its relays warned that the signer was unreachable.

**Cause.** `ClosedHeights` listed every key, and a message has at most 64 KiB.

**Fix.** A relay names its own keys, 64 in each request, and the reply has only those. Both sides need this release.

**Cost.** One request for every 64 keys of a relay in each probe.

**Test.** `relay_can_use_a_signer_whose_keys_exceed_one_message` in `crates/relay/tests/node/signer.rs`.
