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
