# Durable headers and atomic views

**Problem.** A confirmed header could be lost in a crash ([bug 512](bugs/bug-512-crash-loses-recent-headers.md)), and a long view could survive one in part ([513](bugs/bug-513-crash-leaves-part-of-a-view.md)).
Both came from keeping large or frequent commits away from a live block's commitment.

## Headers

| Option | Result |
|---|---|
| The reply waits for the next commit that the block makes anyway | Not built. Where the commitment precedes the header, none follows before the read. Where it does not, a producer that posts its header before it publishes would wait for itself |
| A preallocated log of headers beside `state.redb` | Not built. Without an fsync it survives no power loss, and with one it costs as much as a commit. Its replay would need the rules of epochs and restored copies again |
| 507 whenever the commit fails | Not built. Sessions tolerate it, but a validator that repeats a retryable call would never read, and 0.5.0 documents that it can |
| **The reply waits for a commit of its own, and says if that fails** | Chosen. A concurrent read does not wait. A validator that posts and then reads starts its read one commit later |

## Views

| Option | Result |
|---|---|
| One step and one commit | That was 0.5.0 for finality: [57 to 106 ms](archive-survey.md#cost) under the core's lock for 60,000 headers |
| Write the headers first as staged rows, and then the view | Not built. Later calls would wait for the view, which was [bug 311](bugs/bug-311-long-view-delays-header.md) |
| **One row with the rest of the call, in the first commit** | Chosen. It omits the headers that the store has, so it is small after an ordinary restart |

A start must not undo a later call. So the row has only headers that correct none, neither stored nor pending: a stored header of the same block is then equal or later, and stays.
The start raises the finality through the core, after the node knows whether it is an archive.
