# Bug 180: a wiped node far behind took the side that was recalled first

**Found by** a language model testing the operator's procedures on real processes.

**Symptom.** A private node lost its disk. Its two sentries had kept different sides of a block, and had removed both, 2,000 heights later. Its
validator read the block again, and got the other side.

**Cause.** Catch-up did not cover removed commitments. The height was not final at the node, so it accepted the first answer to its lookup.

**Fix.** A tombstone of a final choice keeps the announcement, and its proof if there was one. Catch-up lists these like stored commitments, and
its digests cover them. It runs at every start, so a new disk and a snapshot are covered too, and one honest peer suffices. A peer cannot forge a
tombstone, and claims nothing about live blocks. A restarted node verifies a tombstone when it first sends it, at most 2,000 a second.
Long histories needed two more fixes: bugs [231](bug-231-catch-up-fills-store.md) and [233](bug-233-paging-timeout-skips-tombstones.md).

**Failed attempt.** The first fix made a node that knew of its loss collect the sides of a lookup for a whole round, and compare them with its peers' digests.
It missed a new disk, an announced side and a further restart, and a false digest blocked the read. The collection remains, for nodes beyond the direct peers.

**Rejected.** A lookup before every choice below the median of the peers' finality. Half of the peers could lift that guard, and a digest has no proof.

**Cost.** With 131,072 tombstones, `state.redb` has 34 MiB instead of 17, memory grows by about 25 MB, and a start took 0.48 s instead of 0.37 on a busy
machine. A first version stored JSON objects, and took 1.7 s with 136 MiB.
A new node without finality, whose schedule covers three days, fetches 131,072 commitments. With three restarted peers that took 70 s in virtual
time, highest heights first. Each restart of a node without a validator fetches about 2,000 that it has expired.

**Tests.** `crates/commitment-store/tests/rules/removed_choices.rs`, and the three tests `_far_behind_does_not_take_` in `recovery.rs`.
