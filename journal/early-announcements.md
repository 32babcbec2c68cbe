# Announcements before their header

## Problem

An announcement usually outruns its header, and a validator may be down for minutes. The announcement must be
held and its body relayed, in bounded memory, without letting a later producer delay the current one.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| A shared queue with an expiry | A flood or a late header loses a valid announcement |
| Check the signer against the header | Forgeries must be held until then, and a dead validator stalls the nodes behind it |
| Check the signer against the schedule, and hold without a timeout | Kept |

Only the scheduled producer can then create entries, so a cap of 4 block hashes per height bounds memory.
What a cap or a lagging schedule refuses is recovered by asking peers: on connect, on a schedule update, and
200 ms after a header without a commitment.

## Priority

The distance from the highest header was the first idea, and it fails twice. A validator that catches up
makes old blocks look current, and a dead one makes current blocks look far ahead. So a transfer is live only
if it was announced as new, distance orders only live transfers, and after 3 s without a header the tip
follows completed bodies. Other headerless bodies share 90 MiB/s, three times the chain's peak rate.

## What went wrong

- The first peer's `is_live` flag was trusted, so one liar kept the current block in the background.
- Nodes wiped together ended each other's catch-up, and one took the other side of an equivocation. Only
  ready peers count now. A wiped node with an old first schedule did the same; see [review.md](review.md).
- Serving catch-up in the gaps of a live block queued replies in front of its chunks. It now waits.
