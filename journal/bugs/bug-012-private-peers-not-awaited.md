# Bug 12: restored public nodes did not wait for their private peers

**Found by** the simulator's sweep, with seed 6001773. A language model traced it and showed it on real processes.

**Symptom.** All public nodes were restored at once. They made each other ready in 0.1 s, and three took the other side of an
equivocation, 18 ms before a private peer with the first side had reconnected.

**Cause.** Private peers had no vote, so "all peers have replied" held without them. The checker reported only one of the three nodes,
because it exempted a node whose direct neighbors had all been down.

**Fix.** While none of its public peers is ready, a node waits up to 3 s for each private peer. Replies spread that wait over three hops.
With a ready public peer it waits 0.6 s for a private peer to dial, and then for its reply. The checker also looks behind the neighbors
that restarted with the node, and reports nodes 0, 3 and 4 in the old history.

**Failed attempts.** The wait first did not reach the third hop, which had its majority one round trip before the news arrived. A node now
also reports a wait until it has a quorum itself. Waiting 1 s for an absent private peer at every restart made two of 300 sweep seeds late.
The wait also held up a producer's repeat of an accepted commitment, which adds no signature. A repeat now needs only the quorum.

**Second fix.** A private peer that was cut off for over 3 s was still not heard. Waiting without a timeout had been built and dropped: one dead
private node kept a new network from starting, and one with intact disks from restarting. That wait is now reserved for nodes that know of their loss:

| Loss | How a start recognizes it |
|---|---|
| A restored copy | `state.redb` stores a hash of its own inode number and birth time. No system call sets either (inode(7)), and each start writes a new file |
| A removed or damaged store | The damaged file, the lock file, or an empty file beside the identity key shows that there was one |

The new file gets the record `DataLost` in its first commit, so neither a crash nor `finality reset` hides the loss. Until a public peer is ready,
such a node waits for every peer that it chose, public ones too, and for the peers of all nodes within eight hops. It reports the highest hop limit
from its start and counts down, so no reply can precede the news. One public node that has lost nothing times out as before, which releases all others.

A reconnect at first cleared the wait that the peer had reported. The seeded test of [bug 161](bug-161-forced-relay-confirms-final-heights.md) found that.

**Rejected.** Headers or finality above the schedule's start do not show a loss: the first relays on a running chain see the same.
A start counter that peers remember would reveal one node's snapshot, but not that of all public nodes at once, which is this case.

**Treating every empty store as a loss** was tried. Both expected failures with new disks then pass, and `network_starts_while_a_private_node_is_down`
fails: the first start of a network waits for every node, whereas P3 promises the first block with 20% down. It does nothing for snapshots.

**What no fix can cover.** Take run A, in which a private node is dead and the public nodes start for the first time, or restart with intact
disks. In run B it holds a block and is cut off, and they start with new disks, or from snapshots of their block devices. Every file, API call
and frame of every public node is the same in both runs. A rule that lets A proceed after some time therefore proceeds in B, and any other lets one dead
node stop a network that has lost nothing. A copy that is written into the very file that it was taken from equals a snapshot, and store format 1
has no hash. A hostile public peer that claims to be ready likewise sends what an honest one sends that has missed the block.

**Cost.** A whole network starts one round trip later, and [3 s later](bug-263-start-waits-for-absent-private-peer.md) if a private peer is down. If all of its running public nodes have lost or
copied their stores, it signs nothing until each missing node is started or removed from the configuration.

**Tests.** In `crates/commitment-store/tests/rules/restored_disks.rs`: the tests `restored_public_nodes_wait_for_` and
`restored_nodes_wait_for_a_holder_that_is_down_also_after_a_restart_and_when_forced`; for availability, the three tests `_while_a_private_node_is_down`;
and for run B, the four expected failures `nodes_with_`. On real processes, `crates/relay/tests/node/restored_stores.rs`.
`wiped_node_may_not_switch_if_a_running_node_is_behind_its_wiped_neighbor` in `crates/checker/tests/promises/integrity.rs`.

**Closed in 0.5.0.** A header's `witness_root` prevents the second witness, and a key without its record signs nothing. The rest is the [fault model](../catch-up-by-segment.md#the-fault-model).

`crates/relay/tests/node/session_lost_disks.rs` tests this with real relays and a default `Session`.
