# Bug 94: one header stops a sentry without finality

**Found by** a language model testing operators' procedures.

**Symptom.** An operator posted one header to a sentry that got only the schedule. With 200 producers, it refused every block after 131,072
commitments.

**Cause.** Any header made expiry spare one batch of commitments, but it spared that many of each signer.

**Fix.** It spares one batch in total.

**Cost.** None.

**Tests.** `one_header_does_not_stop_expiry_among_many_signers` in `crates/commitment-store/tests/rules/retention.rs`.
