# Each node stores a share of the bodies

Every node wrote every witness: 82 TB a month at 60 MiB. None of the options below was built except the last.

- **A hash of identity and height** needs no order, but leaves a small region without a holder at most heights.
- **Erasure-coded shares** save more, but a reader would need many peers and a decoder, and a share cannot be verified against the commitment.
- **Turns within each region** (chosen). The members of a region store heights in turn, with a period of at most ten. Every region has a holder, so the loss
  of one leaves the others. The period shrinks until a body has 16 holders, and a random fifth includes all of them with probability 0.2^16.

From 160 nodes, a node in a region of ten or more writes a tenth of the bodies. Anyone can compute the holders from the roster, so a node whose neighbors lack a body
dials them. A body that leaves memory before the node's own validator has read it is also written, so a validator that was down catches up from its own disk.
A fixed mesh has no roster and cannot dial, so its nodes still store everything.
