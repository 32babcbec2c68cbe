# Bug 145: A cached copy of an own witness was evicted before it was final

Found by a language model testing the fixes of storage and signing.

**Symptom.** A standby was upgraded, or a relay received a failed primary's key. It had that key's unfinalized witnesses on disk, and
evicted them.

**Cause.** The repair of bug 1 accepted any file, also an evictable one. The same held for a witness that was cached because
`unfinalized_limit_mib` was reached.

**Fix.** An own witness stays in the repair queue until it has an own file. A cached file is verified and rewritten as one, without a
peer.

**Cost.** One read and one write of each such witness.

**Test.** `a_cached_witness_becomes_own_when_the_relay_gets_its_key` in `crates/relay/tests/node/own_bodies.rs`.
