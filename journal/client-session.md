# The client's session: one view, an epoch and a precondition

## Problem

`Session` had to give a restarted relay everything that its validator had said, except what a rollback had abandoned. A rollback was an offline
command at the relay, so the session had to infer which of its own calls had preceded it, from two clocks, the relay's start time, schedule versions and
the errors that the validator had seen. Bugs 211, 234, 235, 236, 245, 280, 281, 282, 286 and 287 are all of that inference, and several were caused by an earlier fix.
[Bug 235](bugs/bug-235-reset-of-a-standby.md) shows why: a second rollback and a late reset for the first give a session the same inputs.
Only the validator knows its branch, so now it says so, with an epoch.

## Design

- **The view** is a `ChainView`, merged by the function that the relay uses. Each change sends all of it, so a new process needs one request, where it needed one for
  each schedule version and two more for the final turns. A part joins the view when a relay has taken it. A rollback replaces the view at once.
- **`If-Relay-Instance`** makes a request fail at any process but the one that has the state. A block took four requests (a probe before the header and before
  the read) and now takes two. A test counts them.
- **Roots** are kept by block and producer, because a failover may give one block hash a second witness. They go to a new process with the headers, and each read is
  also compared with them, since the relay may have accepted another side before the replay, and a final block has no header to resend.
- **The queue** of rosters, verdicts and finality stays, with the rule that finality waits for an `invalid` verdict.

## Options

| Option | Result |
|---|---|
| Probe before each call, as before | One more round trip, and a restart between the probe and the call goes unnoticed: the read then waits for its header until the timeout |
| Probe concurrently with the read | No added delay, but a publish or a header can still reach a standby before the view. The precondition costs the relay five lines |
| Take the relay's answer as the session's view | Needs no merge in the client. But a standby that contradicts the view would replace the session's failover, and its finality is not this validator's |
| Merge each change at once, and revert on a rejection | No queue of parts, but one wrong schedule from an outage would discard a failover beside it |
| Drop a view that a new process rejects, as before | Reads would go on with the relay's producers. The session now fails each call with that error, until a higher version resolves it |

## What failed

- A later finality replaced an earlier one in the queue. The test with `PUT /v1/finalized` 9,500,000 showed that the wrong one then displaced the right one before it was
  rejected. The last 16 now stay queued, which also removed a rule.
- Verdicts and finality were sent in two passes. A verdict that arrived between them would have been pruned unsent, so finality now restarts the delivery for it.
- The aim was 500 lines, down from 1,331. It is about 850, because the estimate overrated the inference: with the final turns, it
  took only about half of the old lines. The rest is the public methods, cancellation, and delivery after failures, and the roots are new.

## Costs

- Each schedule change uploads the whole view: about 200 KB with three days of three-minute turns.
- A request that gets no answer for 2 s is sent again on another connection, as only the probe was before. Every such request is idempotent, but after a network fault
  a copy can arrive after a later correction of the same verdict or header. A request that had timed out always could. [Bug 363](bugs/bug-363-late-request-undid-a-correction.md) ended that.
- The session stores nothing, so the roots protect a restarted validator only if it has persisted them.
- `witness-testnet` uses the session for everything but reads and verdicts, so it no longer runs a relay before 0.5.0. Its reads resend no roots, which would hide faults of catch-up.

## Tests

`crates/relay/tests/node/session*.rs`, on real processes. `session_model.rs` draws restarts, wiped disks, switches to a standby, lost requests and responses,
cancelled calls, failovers, rollbacks and second witnesses, and compares the relay's view, each signer and each root with a model.
It passed 150 seeds of 120 steps, and CI runs four.

Eight rules were then removed one at a time: the comparison of roots, resent roots, the named producer, the discard of headers, the replay of the view,
the precondition, `roster_version`, and reading after a header's 507. Each removal failed a test. That of the precondition failed only tests of other rules,
so it got one of its own.

The simulator's validator follows the same rules, and a reorg can be a rollback. The sweep gives 8% of its scenarios one, and resends roots in only 4%.
