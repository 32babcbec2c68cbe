# Bug 251: sentries with a stale header forwarded siblings without a limit

**Found by** a language model testing faulty producers on real processes. `9b6254a` has it too.

**Symptom.** A producer made no block for 11 s, and then announced 1,024 block hashes for each of 33 heights. Honest sentries paused each other, and none of the
next producer's six blocks arrived.

**Cause.** A sentry without a fresh header admits 1,024 siblings. The heights near its latest header were exempt from the signer's quota and from the shared budget
for forwarding, however old that header was.

**Fix.** At such a sentry, only the first four siblings of a height and those with a header are exempt.

**Test.** `sentry_with_a_stale_header_applies_the_quota_to_further_siblings` in `crates/commitment-store/tests/rules/choices.rs`.
