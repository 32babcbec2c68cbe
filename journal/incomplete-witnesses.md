# A witness that can never complete

## Problem

After one bogus or partly withheld witness, the next honest block was late, and later ones were 10 to 50% slower for at least 36 s, also those of other producers.

## What it left behind

Simulated: 72 nodes in six regions, 60 MiB every 2 s. The second block is faulty, and the fifth has another producer. Without a fault, a block takes 750 to 890 ms.

| State | Evidence | Rule |
|---|---|---|
| **Neighbors.** Each stall added six extra neighbors for 60 s, and the producer's node | Control frames rose from 1,170 to 2,400 per node and block. Each node sent 3 to 8 MiB of padding per block, and pushed over cold connections | Those peers are only queried. One becomes a neighbor if it has supplied a chunk and a stalled download then completes |
| **Credit.** A node withdraws once from a peer that sent an invalid chunk. Any later frame restarted the origin's exchange, and it scattered into that node until its 10 MiB of credit were gone | The next block's first chunk came after 2.4 s | The node answers each further push with a withdrawal |
| **The producer's uplink.** Repeats counted as the activity that keeps a scatter alive, and an older scatter goes first | The next block got a quarter to a half of the uplink | The new scatter ends when no peer offers a new chunk |
| Rankings, slots, rate estimates | No effect was found in the traces | |

| Rules, added in this order | Bogus: the next two blocks, seeds 5 and 6 | Half withheld: the same | Padding, MiB |
|---|--:|--:|--:|
| Before | 836, 785; 4,231 for the first | 1,801, 2,600; not run | 1.4 to 8.4 |
| Searched peers are no neighbors | 758, 759; 7,673, 5,852 | 1,445, 2,287; 1,715, 2,553 | under 0.2 |
| The repeated withdrawal | not run; 824, 833 | not run | under 0.3 |
| The new scatter | 757, 752; 884, 869 | 797, 775; 872, 778 | under 0.3 |

With 150 nodes and all three rules, the six blocks after a bogus one took 776 to 817 ms at every node but the faulty producer. The block before it took 763, and with the new scatter alone they took 814 to 966.

The first rule alone made seed 6 worse. Its cause was not traced, since the second rule removed it.

A peer of version 0.4.0 closes a connection that neither end needs as a neighbor. So a node that searches still claims to be its neighbor, and that peer's side is as before.

## Wrong guesses

- **That peer rankings or the rate estimate keep the damage.** It was the recovery itself: a remedy for one node with bad neighbors, applied by all nodes at once.
- **That any supplier should become a neighbor.** Once the partial body was evicted, waiting reads fetched its first half again, and every node promoted the peers that sent it. Padding was back at 3 to 5 MiB.

## What remains

- A node that has sent invalid chunks is served last and gets no pushes for 30 s, so the faulty producer's own reads take up to 1,150 ms.
- While a validator waits for the witness, its relay asks its peers once a second: 300 to 600 more small frames per block. After an eviction it fetches the obtainable part again, as catch-up.
- The test tool's withholder drops chunks after its core has spent their push credit, which never returns. It can then not forward other producers' chunks to distant regions, and those take one round trip more: 950 ms instead of 760.
  That is the cost of any recipient that does not push.
