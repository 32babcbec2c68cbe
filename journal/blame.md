# Blame rules

## Problem

A node must cut off a peer that sends bad bytes and never punish an honest one. Honest peers also send
unusable bytes: under a newer schedule, for the other side of an equivocation, or across a cancel.

## Options

| Option | Outcome |
|---|---|
| One score for timeouts and bad messages | Rejected unbuilt: a slow honest peer reaches the ban |
| Exact credit per request, with acknowledged cancels | Rejected unbuilt: a pushed chunk has no request, and a reply to a voided request looks unrequested |
| Three separate mechanisms | Kept: a ranking for slowness, a byte cap for useless traffic, and a ban only for a closed set of offenses |

A valid chunk beyond credit is therefore useless, not an offense. It has the same byte cap, but leaves no
evidence. Only padding beyond credit is blamed. An announcement that the schedule does not cover is not
verified at all: within the byte cap one peer could otherwise demand about 33,000 verifications, 1.6 s of CPU.

## Numbers

- The useless budget is 6 MiB and 40 KiB/s, which leaves room for socket buffers below 16 MiB.
- By calculation, a producer pushing to a node with a lagging schedule across 230 ms has 27 MB in flight
  before the refusal arrives, which would pause an honest peer for minutes. A subscription therefore covers
  32 chunks until the receiver shows one verified chunk.
- Two members sometimes import the same chunk, so a peer may push duplicates up to half of its useful bytes.

## What went wrong

- The only false blame found came from exact credit: a second padding request overwrote the credit of the
  first, and the rest of the first reply was an offense. Credit now adds up.
- Retries of a bogus block charged its producer each time, until it was cut off from valid blocks.
- Frames cut by a close were never charged: 63.8 MiB, then 229 KiB/s.

[adversaries.md](adversaries.md) and [checker.md](checker.md) have the last two in full.

## Ways around the byte cap

Offers and requests that were new had their own budget of 512 KiB/s, and a peer could make the same ones
new again. Each case is a test in `budgets.rs` that counts every byte read, and each failed before the fix.

| The peer repeats | Before | Fix |
|---|---|---|
| Offers, after each `Decline` | over 16 MiB in the first minute | free only for a live witness whose exchange was never reset |
| Offers, cycling through stored bodies | over 64 KiB/s | the same |
| Requests, cycling through stored bodies | over 64 KiB/s | free only for as many chunks as were served |
| Its sync reply, by reconnecting | over 64 KiB/s | a ready node grants no free repetitions on connect |

Two more were found by reading and have no test of their own: a peer that closed every connection that this
node dialed paid for no handshake, and a `Decline` made the duplicates of a subscribed stripe free again.

| Option | Outcome |
|---|---|
| A highest offer for each identity and commitment | Rejected unbuilt: unbounded state, and it charges an honest peer that lost its disk |
| An allowance that grows with each block | Rejected unbuilt: by calculation 96 KiB/s, which a peer can spend on repetitions |
| One flag for a reset exchange, and honest senders send less | Kept. Only a live witness is offered at once to a peer outside the plan; a background download offers with its heartbeats |

In 543 random scenarios without a flooder, no node's offers exceeded the control budget by 100 KiB. Two
scenarios did mark a peer as a flooder for a repeated parked request, so 16 of those are now tolerated.
Pushed duplicates up to half of a peer's useful bytes are still not counted.

Bytes that a real relay read, as the sum of all its `recvfrom` results under `strace`, which includes its
three honest peers and its API. Five processes on loopback with 1 KiB witnesses, 180 s; the higher of two nodes:

| Flooder | First minute | Then |
|---|---|---|
| `flood_invalid`, which dials again every 100 ms | 1.9 MiB | 20 KiB/s |
| `flood_requests` | 0.7 MiB | 5.4 KiB/s |
| `replay_announcements` | 0.7 MiB | 5.6 KiB/s |
| `forge_announcements` | 0.3 MiB | 6.5 KiB/s |

## One duty given to every member

Each member then pushes the chunk to all others. Dropping the duties of a suspected giver would let a few
members suppress honest duties by sending duplicates, so suspicion only changes who performs the duty.
The figures are duplicates per witness byte in four blocks of 20 MiB, with one such member among 24, in the
rule tests' network. The last two rows include the rule that takes turns away from inactive members.

| Option | Block 1 | Blocks 2 to 4 |
|---|---|---|
| Reset the delegation count, so that the turn decides | 0.18 | 0.13 to 0.16: the turn was the giver's own |
| No defense | 0.45 | 0.055 |
| Hand the duty to one member by rendezvous hashing, never the giver (kept) | 0.16 | 0.005 |

The first block is slower with the defense (343 ms against 276), and later ones are not (230 against 240).

## The tip of a node without headers

A sentry that missed more than three heights kept its tip forever. Letting a stale tip jump anywhere would
let a producer move it by months during a chain halt, and a full ledger finalizes relative to the tip. So
unused steps add up instead, and the highest rate is the same as before.
