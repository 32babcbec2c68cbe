# Bug 182: one mesh peer's lookups displaced those of a private validator

**Found by** a language model testing hostile peers on real processes.

**Symptom.** A configured peer of a sentry sent 50 lookups a second for invented blocks. Reads of old witnesses took about 4.5 s instead of 1.5 s,
and some exceeded 8 s.

**Cause.** The sentry forwarded 16 a second for that peer, which is the sentry's whole budget at the next hop.

**Fix.** Blocks of which a node has neither an entry nor a digest get half of a peer's budget.

**Still open.** A flood that names real old blocks has the same effect. It needs a fair queue at each hop. That was not built: a queued request
can outlast the 0.5 s in which its own echo is ignored, and lookups must not sustain each other.

**Cost.** A node forwards 8 lookups a second, instead of 16, for one peer's blocks that it has never seen.

**Tests.** `lookups_of_invented_blocks_do_not_displace_others` and the expected failure `lookups_of_real_blocks_do_not_displace_others` in
`crates/commitment-store/tests/rules/lookup_floods.rs`.
