# Bug 288: `/readyz` returns to 200 while the next height is still refused

- **Found by:** a language model testing readiness.
- **How it showed:** an incomplete signing record lacks the tip and the next block. It refuses a publish at the next height, and then a
  late one at the tip. `/readyz` is 200 until the next refused publish. Nothing is signed. This is a regression of `4b8d321`; `71ae4ab` passes.
- **Cause:** `publish_upload` overwrites the stored refusal, and the coverage check returns the lowest unrecorded block, so
  `find_unrecorded_publish` does not see the one above the tip.
- **Fix:** readiness checks the record for the next height at each request, and remembers no refusal.
- **Test:** `producer_is_not_ready_after_refusals_at_the_next_height_and_at_an_unrecorded_tip` in
  `crates/relay/tests/node/signing_records.rs`.
