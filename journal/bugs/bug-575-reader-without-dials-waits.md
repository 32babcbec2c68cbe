# Bug 575: a reader that dials nobody waits for the search delay (open)

**Found by** a language model that wrote none of the code, testing the fix of [bug 570](bug-570-stalled-read-recruits-roster.md).

**Symptom.** A private roster member's first read of a witness that its peers lack takes 8 s. A node outside the roster took 15.7 s.

**Cause.** Its peers expect every member to dial the holders. A member that fetches for another node does not dial them either, and is treated alike by its own neighbors.

**Fix.** None for the first read; [bug 573](bug-573-every-read-repeats-search-delay.md) covers the following ones. An extension would have to mark a request whose sender does not dial.

**Test.** `private_member_reads_without_the_search_delay` in `crates/protocol/tests/rules/rare_witnesses.rs` is an expected failure, with a bound of 9 s.
