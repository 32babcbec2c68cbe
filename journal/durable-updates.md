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

That last claim was wrong for sessions, whose reads wait for their posts: a stalled disk delayed them by up to 5 s ([bug 537](bugs/bug-537-read-waits-for-header-commit.md)).

| Option | Result |
|---|---|
| No post waits, as in 0.5.0 | Not built. No caller could learn that a header is durable |
| A parameter that skips the wait | Not built. Sessions of 0.5.0 lack it, and relays of 0.5.0 refuse it |
| Only a timeout of 100 ms | Not built. Each read of a session would still wait for a commit |
| **No wait with `If-Relay-Instance`, in a range or embedded, and otherwise 100 ms** | Chosen. Sessions of all releases send that header, and repeat their posts after a restart. With a frozen file system, a read follows its header after 12 ms instead of 2.0 s (one machine) |

## Views

| Option | Result |
|---|---|
| One step and one commit | That was 0.5.0 for finality: [57 to 106 ms](archive-survey.md#cost) under the core's lock for 60,000 headers |
| One row with the rest of the call, in the first commit | Built first. With 100,000 headers the row has 17 MB, and the slowest of 94 live posts took 315 ms (one loaded machine, RAM disk) |
| **Staged rows of 2,048 headers before the view, and a small row that names them in its first commit** | Chosen. Staging holds no lock, and can be cancelled like the parsing of the request. It omits the headers that the store has, so an ordinary restart adds no commit |

A start must not undo a later call. So the first commit has every header that corrects a stored or a pending one: a stored header of the same block is then equal or later, and stays.
The start raises the finality through the core, after the node knows whether it is an archive.
The first version of the staging removed its rows when its task was dropped, which a stop does too.

## Cost

One machine under a load of about 60 on 32 cores, three alternating runs each, before and after both changes. The client is a Python script.

| | Before | After |
|---|--:|--:|
| A post of one header on a shared ext4 disk, median of 300 | 1.4, 1.4, 1.4 ms | 6.8, 6.7, 6.5 ms |
| The same, slowest 1% | 5.2, 6.9, 6.0 ms | 14.7, 11.5, 14.9 ms |
| The same on a RAM disk, median | 1.7, 1.4, 1.1 ms | 2.4, 1.8, 1.8 ms |
| The slowest live post beside a view of 100,000 headers, RAM disk | 71, 55, 52 ms | 56, 78, 60 ms |

A commitment that arrives during a header's commit waits for the rest of it. That was not measured, and matters most where many relays share one disk.
