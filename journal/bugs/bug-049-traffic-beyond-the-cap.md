# Bug 49: Five kinds of traffic were outside the flood cap

**Found by** reading the journal and the code. Two are fixed, one is a stated limit, and two are open. The tests are in `crates/protocol/tests/rules/peer_isolation.rs`.

## Late replies (fixed)

**How it showed.** In a test, a node's only peer held back its replies until the download had closed. The node then read 60 MiB of useless chunks.

**Cause.** With one or two peers, a node did not limit its open requests, because a long path needs more than the credit of 8 to 14 MiB.

**Fix.** Beyond that credit, such a peer gets requests only for half of its useful chunks less its wasted ones, which is what the promise exempts.

| 60 MiB in a line of six with two paths of 227 ms, simulated, ms | First block | Later blocks |
|---|---:|---:|
| No limit | 1,325 | 1,209 |
| The ordinary credit (rejected: late) | 1,573 | 1,502 |
| Earned credit | 1,474 | 1,205 |

**Cost.** 150 ms for the first large block on new connections in that network.

**Test.** `late_replies_of_the_only_peer_are_capped`.

## Repeated requests and rejects (fixed)

**Found by** a language model that listed every frame which is classed as useful, and asked what bounds it.

**How it showed.** A mesh peer requested each chunk of a withheld witness in a frame of its own, cancelled all of them in one forecast, and began again. In a test the node read 24 MB in 0.3 s.
With four real processes the peer wrote 18.0 MB to a relay, which charged 2.1. A peer that rejected each request and offered the chunk again had free rejects too, at about 20 KB/s.

**Cause.** A frame was free if it was new to its transfer, and a cancellation made a request new again.

**Fix.** Being new is no longer enough. An identity's offers, requests and rejects for a live witness share one grant: 1 KiB, and 128 bytes for each chunk. The rest is provisional, so chunks that
are sent to the peer pay for it, or its control budget. Honest peers used at most 31 bytes for each chunk in meshes of 200 nodes (simulated). The same peer now writes 3.3 MB, socket buffers included.

**Rejected.** No grant at all: with a block every 0.3 s, an honest neighbor's frames would exceed the control budget.

**Tests.** `crates/protocol/tests/rules/frame_loops.rs`.

## Padding (open)

A peer that claims a long round trip is asked for up to 14 MiB of padding, from a budget of its own. With duplicates, a node read 21 MiB from it in
the first minute. The other budgets leave no room under 16 MiB, so padding would take the credit that the first witness needs. One attempt
charged requested padding to the wasted budget, up to 5 MiB, and let useful chunks repay it. It was undone: a mesh's first block then took 1,876 ms in
`first_block_with_trickling_nodes_near_the_producer_is_on_time`, and `one_long_connection_carries_the_first_witness` failed too.
`padding_counts_toward_the_cap_on_useless_bytes` is expected to fail.

No accounting closes this. The first witness on a long path needs 12 MiB of padding and 8 MiB of credit before its sender has delivered a useful byte, and an honest sender that
is paused at that moment delivers the same 20 MiB as the attacker. So a lower grant makes that block late, and one budget over all bytes would pause the honest peer for two minutes.

Closing the connection at the cap would discard the late chunks instead. But 12 MiB of padding and the control and useless budgets already exceed 16 MiB, so an honest peer would be closed
after a few duplicates, and lose its open window. That was [built later, and undone](../flood-cap.md). A claimed round trip counts only up to twice the kernel's, so on real sockets the peer must also delay its acknowledgements.

## Searches (open)

[Roster members](../fetches-for-members.md) now dial the holders instead. In a fixed mesh, every node that a search reaches downloads the body, at the lowest priority and within a rate limit. A search spreads only through nodes that have no
holder among their neighbors. In one attempt, a node requested chunks only while a peer that had asked for them was not ahead of it. That spared a leaf,
but in a mesh of eight with cycles all seven still downloaded the body, because nodes beside the path ask each other. It was undone. Ending a download when its requester withdraws would let a faulty peer end the search of another reader, and
fetching along one path needs a new frame. `search_downloads_the_body_only_on_the_path_to_its_holder` is expected to fail.

## Many flooders (a limit)

The bursts that are an identity's own, 896 KiB of routine and useless frames, add up: 175 MiB for 200 flooders. Sharing them would let flooders get honest peers paused.
The cap for each identity holds. This breaks no promise, so `docs/promises.md` now states it as a limit, and `each_flooder_adds_less_than_1_mib_to_the_shared_burst` bounds it.
