# Bug 6: a validator far behind cannot read witnesses that 16 nodes hold

**Found by** four language models, testing storage, commitments, operators' procedures and recorded histories.

**Symptom.** A validator that was over 1,024 heights behind got `awaiting_commitment` or `unavailable` for as long as it waited: in a roster
of 160, behind sentries, and after a roster change.

**Cause.** There were two. A node removes a commitment without a body 1,024 heights below its own finality, and could then neither supply it
nor fetch the body for a peer; only connected peers were asked. And a search for a body dialed only the holders under the present roster,
which after a change had never stored the height.

**Fix.** A read that lacks its commitment, or whose download has stalled, sends a lookup to the node's peers. They forward it for private
and configured peers, and a roster node dials holders once a peer reports the height as final. A node in between admits the commitment again
for its peers only. It keeps a digest of each removed choice, so that it never admits another one, and keeps the schedule as far back. A
search dials the holders under the roster of that height, and after 3 s all nodes of its rosters, 8 every 2 s.

**Options.** Keeping every commitment for three days needs no new frame, but a start verifies them all: 12 s for Ed25519 and 32 s for
secp256k1, as testers measured. It also leaves a sentry with a new disk unable to help. Computing the real holders is not possible, because
a node that joined later never had the old roster. Neither was built.

**Failed attempts.** Every stalled download first started a lookup. For a withheld witness that nobody read, that sent 343 frames in 20 s,
and 280 with one round per stall, where a test allows 270. Now only reads start one.

**Cost.** The wire extension `lookup`, and two record kinds. Up to 131,072 digests of 40 bytes, and three days of turns, stay in memory and
in `state.redb`. Beyond that a node relays no old witness, because it cannot know its earlier choice. A read for a witness that nobody has
costs one request per peer and 4 dials a second. The nodes in between need the new release.

**Tests.** `old_witness_passes_nodes_that_have_removed_its_commitment_and_turn`,
`node_recalls_a_commitment_that_the_nodes_behind_it_have_kept`, `roster_node_dials_the_only_holder_of_an_old_commitment`,
`node_recalls_no_other_commitment_than_it_had_accepted` and `lookup_of_an_unknown_block_ends_in_a_ring` in
`crates/protocol/tests/rules/old_blocks.rs`; `search_reaches_every_node_of_every_admitted_roster_and_then_ends` in
`crates/strategy/tests/swarm.rs`.
