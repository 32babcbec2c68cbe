# Bug 45: a pin does not reach the sentry

**Found by** two language models, testing commitments and recorded histories.

**Symptom.** A private validator pinned a side, and its read stayed `unavailable`, because its sentries stayed `equivocated`.

**Cause.** No frame carried a pin, and a node without a choice fetches nothing.

**Fix.** The lookup of a stalled read carries the pin, and a sentry applies that of a trusted peer. The read repeats it, so it also reaches
a sentry that starts later.

**Cost.** The read waits for one stall. A sentry that has accepted the other side still cannot serve this one.

**Tests.** `sentry_follows_the_pin_of_a_trusted_peer_only` in `crates/protocol/tests/rules/old_blocks.rs`.
