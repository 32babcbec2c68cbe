# One witness per block

## Problem

Release 0.4.0 listed eight ways to a second signature or a second witness (bugs 12, 15, 128, 153, 190, 225, 237 and 286), and fixes in this code kept
causing new ones: 235 and 245 led to 286, and 277 to 285. Three mechanisms guessed. A node guessed from the files beside a key whether it had signed, a client
guessed rollbacks from clocks and versions, and catch-up inferred absence from passes, probes and reports.

## Decision

Each guess became a stated fact or a refusal. [The manual](../docs/safety-model.md) lists the rules and their models.

| Guess | Replacement | Entry |
|---|---|---|
| Whether a key has signed | No record, no signature (S1 to S3) | [signing-record](signing-record.md) |
| Whether the chain was rolled back | One view with an epoch (C1 to C3) | [chain-view](chain-view.md), [client-session](client-session.md) |
| What a node had accepted | Catch-up with the former quorum and timeouts (R1 to R4), and the validator's own root (A5) | [catch-up-by-segment](catch-up-by-segment.md), and below |

Without a root, a node that has lost its choice makes no other if one honest peer holds it from the node's start and replies in time. Every honest source
of a download is such a holder, and announcements flood to the rest. If 160 of 800 nodes are faulty at random, all peers of a node are faulty with probability
1e-34 for 45 peers, 6e-5 for six and 4e-2 for two. All probabilities here are hypergeometric tails over the 799 other nodes.

## The limit for any algorithm

In run 1, a block is new, its producer signs only `y`, and up to 20% of the nodes are down. A restarted node must deliver `y`, by P3. In run 2, that node had delivered
`x` and lost its disk, and only those silent nodes hold `x`. Possibly none does, because delivery awaits no acknowledgement. Its inputs are identical in both runs, so it
delivers `y`. Only an input that differs helps, and the validator has one: the root that it read.

Two gaps separate the rules from that limit. A holder may reply after 1 s but before the deadline; connecting needs that margin. And over 20% may hold `x` while the
node reaches only hostile or uninformed peers. Awaiting 639 roster members would close that, but costs 799 connections for each start, and blocks every restart in a larger outage.

## Rejected: a write quorum

The first design changed run 2 instead: a node releases a witness only after `w` of its `k` fixed voters have stored the commitment, and a lost store reads `w` of them.
That tolerates `2w - k - 1` faulty voters without any timeout. With 160 of 800 nodes faulty:

| `k` | `w` | One node stalls | Any node stalls, at most | A node's tolerance is exceeded |
|---|---|---|---|---|
| 32 | 22 | 3.8e-2 | 1 | 1.5e-2 |
| 64 | 43 | 3.6e-3 | 1 | 3.6e-3 |
| 128 | 86 | 5.3e-5 | 3.4e-2 | 2.1e-5 |
| 160 | 107 | 2.9e-6 | 1.9e-3 | 2.9e-6 |

So P3 needs 160 voters. By estimate, that is 160 more connections, 80 KB and up to 250 ms for each node and block, although the overhead for each peer already limits small hosts.
Delivery would stop with over a third of the nodes down. A mesh cannot use a majority at all: with six peers, 9.8% of the nodes would stall. With `w = 1` a lost store
must hear every peer, and 74% of them would wait. Its models held in 13 configurations, the largest with 7.4 million states, but it was never built.

Also rejected: "blocks announced after the start need no history", because an old block can be announced late; a lease before the turn, which a snapshot defeats;
doppelganger detection, which infers safety from silence; and a parameter by which a publish declares its block new, which would skip the only check of a snapshot.

## A header's root

| Question | Chosen | Rejected, and why |
|---|---|---|
| A commitment with another root | No entry. It is kept beside the header, as half of a proof and against a second signature | A tentative choice that is never finalized: queries, lookups and catch-up would each need an exception. Dropping it: every replay would cost a verification, and count as useful |
| Pins | Where a proof exists, the root is applied as a pin, so the search for a third side and the path to sentries are shared | Only pins: a pin needs a proof, and the lost side is exactly what is missing. Only roots: a root has no length |
| Equal roots with two lengths | The first is final, as before, and a pin with `witness_len` replaces one that never completes. A root matches bytes of one length only | A length in the header, which a chain does not state |
| The relay has accepted another root, or has its tombstone | It keeps and serves that choice, and the read gets 409 | Replacing it: peers download it, and count this node as its holder |
| Two posts with different roots | The later one applies. The choice still never changes | 409 for the second: a mistyped root would block that block for good |
| Final heights | The root guards delivery, and selects no choice | A recalled choice serves only peers |
| Sentries | They get the root only as a pin | A field in `ChainUpdate`: it helps only if a sentry and its private node lose their disks together, and one wrong root would stop a shared sentry |
| Signing | Never other bytes, and never earlier | A root does not show that the key has signed no other |
| The state of a conflict | `header_mismatch` | A new state, which earlier clients cannot decode |
| The Rust type | `PostedHeader`, beside an unchanged `Header` | A new field breaks struct literals, and `Header` is also in three wire frames |

A tombstone must decide before the root does. Otherwise the returning choice would be rejected, and the root would replace it.
A seeded test with random posts, pins, proofs, failovers and restarts found one fault, at seed 230: a pin of another length was waiting, a later header changed
the root, and the pinned side then removed the choice without becoming the next one. A pin that contradicts the header now admits nothing. 20,000 seeds passed once, and 300 run in each test.

## Stored headers

A header's own commit could delay the fsync of the commitment that arrives with it. So a header starts no commit: it joins the next one, or gets its own after 3 s,
which a running chain never reaches. A background commit for each header would shrink the window to one fsync, but not close it, and would add a third fsync to each block.

Storing headers removed a protection. A restarted relay used to deliver nothing until the validator had posted again, with its roots. Now it can have a header without the
root that came later. So a post that corrects a header waits for the disk, unless the root is the accepted one. After a snapshot, the client must post its roots before it reads, or
compare them. The model `header_root` has a counterexample for each.

One machine under other load, a release build and a RAM disk, five alternating starts without commitments:

| Stored headers | Until the API responds | Peak memory |
|---|---|---|
| 0 | 0.02 s | 109 to 133 MiB |
| 131,072 | 1.31 to 1.38 s | 286 to 347 MiB |
| 131,072 with roots | 1.52 to 1.61 s | 303 to 429 MiB |

Posting them takes 1.1 and 1.35 s. The cost is that of every row: a start decodes and rewrites the whole store. Rows of 64 headers were not tried, since each block would rewrite 15 KB.

## Where the code differs from the first design

- **Every request has a timeout, also after a full page.** Without one, a replayed page or a holder's crash blocks those heights for good. The model lost its untimed wait.
- **A peer above its schedule counts only if no peer has seen the block there,** and after all voters have replied. The first model let every peer outside its own fence count.
  With the implemented votes, the largest search grew from 928,001 to 5,352,131 states, and still holds.
- **A new key starts with a marker, and keys move by export and import.** The model `key_move` was written from the code. It needs the order of the two durable steps in a first start, an export and an import.
- **Store format 1** closes its pruned heights at a rollback, not at the first header: [bug 190](bugs/bug-190-reset-below-oldest-tombstone.md).
