# Bug 149: A start with a full commitment store takes 12 s

Found by a language model testing the operator's procedures.

**Symptom.** With about 131,072 stored commitments, three days without finality, a relay needed 12 s to start. Its validator got no
witness in that time.

**Cause.** `CommitmentStore::new` verified every stored signature on one thread, before the relay opened its ports.

**Fix.** A start verifies the 64 highest commitments. Any other is verified before it is sent, served, delivered or compared with another one,
or else in the background at 640 per second. Until then it only excludes other commitments for its block, and counts in the digests. One with an
invalid signature is removed, and catch-up is repeated for its height. A header does not cause a verification, because a validator may resend 65,536.

**Rejected.** Skipping the verification would break P4. Parallel verification would leave 6 s on two cores.

**Cost.** With a full store, 6% of a core for 200 s after a start. A start still reads and rewrites the whole store. With 131,000
commitments on a RAM disk, a release build opened its API after 2.2 to 2.6 s instead of 10.9 to 11.8 s (three alternating starts each, on an overloaded machine).
That remainder is no open bug: until its API opens, the node is down, and no promise limits the duration of a start.

**Tests.** `crates/commitment-store/tests/rules/start_duration.rs`. Its first test compared wall-clock times, and failed in 6 of 20 runs on two
overloaded cores after the fix. It now counts the calls of `Announcement::verify`, and compares the thread's CPU time with that of
verifying every signature. Both must stay below one fifth, the same limit.
