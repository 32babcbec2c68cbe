# Bug 471: a promoted gateway did not start after the loss of its store

**Found by** a language model that wrote none of the code, testing sentries and follower groups on real processes.

**Symptom.** A roster made a follower a gateway, and its `roster_file` stayed. After damage to `state.redb`, the relay exited at each start.

**Cause.** Without a stored roster, `network.upstream_peers` required the entry `gateway = true` in the file.

**Fix.** Any roster of a follower group suffices. The relay warns until it has a roster that names it a gateway. `init` still requires the entry.

**Cost.** `upstream_peers` at the wrong member of a group is a warning of `config check` and `status`, and no longer an error.

**Test.** `gateway_needs_its_roster_entry_and_its_upstream_peers` in `crates/relay/tests/cli/followers.rs`.
