# One chain view, and a rollback in a running relay

## Problem

Release 0.4.0 had no name for a rollback. `finality reset` edited a stopped relay's files, and everybody else guessed that it had happened: a
`Session` from clocks and schedule versions, and a sentry from a fall of its peers' finality and from lists of revoked turns. Each guess
repaired one order of events and broke another: bugs [188](bugs/bug-188-abandoned-state-outlives-reset.md), [202](bugs/bug-202-reset-undoes-failover.md),
[229](bugs/bug-229-stale-reset-turns.md), [235](bugs/bug-235-reset-of-a-standby.md), [245](bugs/bug-245-late-standby-reset.md),
[286](bugs/bug-286-replaced-key-signs-between-schedules.md) and [287](bugs/bug-287-rollback-needs-second-schedule.md). The failed attempts for 188 and 229
show two histories with the same frames and opposite right answers, so no better guess exists.

Separately, `PUT /v1/finalized` took any height. With 9,500,000 at height 95, every read and publish failed, `/readyz` stayed 200, and `status` advised a longer schedule.

## Decision

The validator states an `epoch`. A view is the epoch, the versioned turns, finality and a roster version. A higher epoch replaces the view, and within an
epoch each part keeps its maximum. That merge is associative, commutative and idempotent, so a retry, a restored disk and a stale peer need no rule of
their own. API calls and trusted peers both go through `ChainView::merge_view`. Only two producers in one version depend on the order, and that is an error.

| Code | Lines in 0.4.0 | Lines now |
|---|---|---|
| Reset turns and their combination in the schedule | 213 | 0 |
| The offline reset, its command and its marker files | 387 | 51 in the body store, and 50 for `chain show` and `chain apply` |
| The conversion of earlier stores | 0 | about 80 of `migration.rs` |

## What assumed that finality never falls within a process

The offline reset had a restart do all of this implicitly.

| State | Now |
|---|---|
| Headers above finality, also stored ones and those queued for a sentry | Removed with a new epoch |
| Catch-up, which had counted final heights as confirmed | Repeated for them. A node that had lost a final choice would otherwise accept another |
| Recalled commitments | Become ordinary choices |
| The rosters' height, and its estimate from witnesses | Lowered |
| `tip_height`, the last reported states, waiting reads | Reset, and woken |
| The body index, which took the maximum of all finalities | Pins own bodies again. Without that, a confirmed publish of the new branch was evictable |
| A thread that had read the old finality just before the rollback | Its update is discarded, by a count of rollbacks |
| `last-final` | Rewritten or removed at once. Until then it covers only bodies that had been final |
| The retention of turns | Uses the new finality. The old one, if it was 9,500,000, would have removed the new view's turns |
| An upload in progress | Its `epoch` and `producer` are checked again before the signature |

Choices, proofs, pins and tombstones stay, so a block keeps its witness.

**Crashes.** The view's record comes after those of the removed headers, the rosters and the own bodies. A crash before it leaves the old epoch, and
the validator's repeat does everything again. In the opposite order that repeat would change nothing, and the rosters would stay wrong.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Storage of the view | One row, and a second one for finality that the same commit removes | One row alone: each block would rewrite three days of turns, about 200 KB |
| A view of several frames | `has_more_turns`. The sender completes a snapshot, and then sends differences | The whole view for each change: a failover would take six round trips. Applying each frame: half of a new epoch deschedules the other half |
| Wire compatibility | Trailing fields, after an empty list where 0.4.0 has its revoked turns | An extension bit: both sides would do the same with and without it |
| Own bodies of earlier epochs | One row each, which a publish or pruning removes | The epoch in the file name, or a first sequence number: neither describes a body without a file, so a deep rollback would fetch all evicted ones again |
| Bodies that had been final | Kept outside the limit, but evicted by a full disk | Kept unconditionally: a producer whose cache fills its disk could never publish again |
| A stored finality above the schedule | Any valid finality replaces it, and the relay is not ready until then | Requiring a new epoch: a client without epochs could never continue. Dropping it in the migration: a finality just past a late schedule is right, and dropping it reopens every height |
| The epoch of a store that was reset | 0 | 1: every call of an unchanged client would get 409 |
| Turns that overlap in one view | The highest version applies | Refusing them: each client would need the merge, to cut a failover out of its base schedule |

## Wrong guesses

- Pinning every own body at the rollback looked harmless, because a publish could still displace those that had been final. On a disk without a free block,
  the commitment store then had nothing to evict. The view itself was never stored, and a publish failed before it reached the displacement. A test found it.
- Refusing a trusted peer's finality above the schedule looked sufficient. But 0.4.0 sends its finality with its first 256 turns, and not again until it
  changes. A sentry now keeps each peer's finality, and applies it when that turn arrives.

## Costs and limits

- A trusted peer of 0.4.0 is always in epoch 0. After a rollback its sentry ignores it, and warns, until it is upgraded. A sentry of 0.4.0 still needs its own `finality reset`.
- A sentry that is upgraded between its own reset and that of a trusted peer takes the abandoned branch again. A new epoch removes it.
- An epoch cannot be lowered, except by deleting `state.redb`.

## Checks

A seeded property test merges 2,000 sets of views in two orders and through two relays, and compares the result with a model of each height.
`crates/protocol/tests/rules/rollbacks.rs` has every order of three nodes, and a crash after each record of a rollback. With real processes on one machine:
a sentry and a private node with the 0.4.0 binary on either side, and 30 rollbacks of six nodes with a SIGKILL during each. All views converged, and the slowest 1 MiB block took 0.44 s.

## Headers in the view

The first design sent headers after the view, because three days of them exceed one request. A language model's test showed the gap: an emptied relay caught up
within 10 ms of the turns, accepted a hostile peer's second witness, and got the root too late. So the view then carried the newest 1,024 headers, which the core adds
before it lets the turns take effect. Sending the epoch without turns first needs no limit, but in a new epoch it would empty the schedule of a running relay and of its
sentries. Holding catch-up until a later call needs a release, and a timeout for a client that never sends it.

That limit left the wrong answer for any older block that no peer remembered. It existed only to bound one request and one hold of the core's lock. The view now takes
all headers, in a body of up to 64 MiB. In the relay's own epoch they are added in batches before the turns. A higher epoch would remove them, so it takes them in its own hold of the lock. A field
that states from which height the headers are complete was rejected: it needs a second call that releases the lower heights, and a client that never sends it stops their reads.
A `Session` gave a new relay 131,072 headers with roots in 3.4 s, in either kind of epoch (one machine, a test build, one run each).

A store that is recognized as restored has turns already, so it waits for the view too. At first only a node with a roster did, which left meshes and private
nodes exposed. The cost is one `chain apply` after a restore, at a relay without a validator. A snapshot that looks intact, and a sentry with turns from a trusted peer, do not wait.

## A large finalization

One call that finalized 60,000 headers delayed live reads by 0.6 to 0.7 s (one machine, under other load). The call was not profiled. By the code, it does three things
for each header: it reports a state under the core's lock, the driver turns that into an event before any later action, and the store removes the header's row in the commit
that the next commitment waits for. So no single batch size bounds the delay. Pruning a bounded number of heights at each timeout would spread the third, but
`first_unpruned_height` would then lag finality, which recalls and rollbacks depend on.

`PUT /v1/finalized` now raises finality by 1,024 headers at a time, and waits for each commit. Every step is a valid view, so the core is unchanged. A height above the schedule takes no step.
Three alternating runs of a standalone relay, which published and read a small block every 10 ms (one machine, eight reserved cores, a test build):

| | Slowest publish and read (ms) | The call (ms) |
|---|---|---|
| One step | 526 to 579 | 528 to 579 |
| Steps of 1,024 | 27 to 39 | 641 to 874 |

`PUT /v1/chain` at first stayed one step, and now takes the same steps. The slowest publish and read beside it took 45 to 54 ms, against 503 to 669 in 0.5.0 (three alternating runs, one loaded machine).
