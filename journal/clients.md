# Clients for Go and Python

## Problem

A validator in Go took 188 lines and 16 rules, without rollbacks or rosters. The Python example handled one block at a time, could not publish or
roll back, and allocated each witness anew. Only Rust had a [session](client-session.md), and its crate depended on the whole core.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| When a part of the view applies | At once, after the relay's own checks have run locally. The constructor takes the view, so the session always has the turns for them | Rust's queue of parts, which join when a relay has taken them. Its gain: a part that only the relay rejects is dropped. In Go and Python every call then fails until a higher version, as in Rust after a replay |
| An update during an outage | The call retries until its context or timeout ends, and a background poll delivers it afterwards | Returning the first retryable error, as Rust does. Its example needs a helper to ignore those, and a final loop |
| How the first request learns the instance | It names one that no process has, and the 412 has the actual one | A probe, which is a second code path |
| A 507 for an update | Success: the process has applied it, and the next one gets it again | An error, which would stall a validator that retries until the disk has space |
| No other bytes for a known root | The publish states `witness_root`, and the relay compares | Hashing in the client: neither standard library has BLAKE3. Posting the block's header with that root first: it passed the test, but moves the relay's tip |
| Go's version | 1.24 from conda-forge, for iterators and `omitzero` | Debian 12's 1.19, which also lacks `slices` and `context.AfterFunc` |
| Go's module path | `witnessrelay`, with a `replace` directive | A host name, which the project does not have |
| The Rust client's types | The crate `witness-api-types`, which the core and the client share | Copies in the client: the merge of views would exist twice in one language |

Go and Python have no event stream and no shared buffers. A validator needs neither, and their reads are as fast as a bare socket.

## Measurements

One machine, 8 cores of a busy Intel Xeon, five alternating calls each, in ms. [Performance](../docs/performance.md#clients) has the present table.

| Change | Size | Before | After |
|---|---|--:|--:|
| Python reads into the previous witness's memory, on a kept connection | 60 MiB | 80 (55 to 85) | 40 (29 to 49) |
| | 600 MiB | 571 (529 to 635) | 273 (265 to 293) |
| Go uploads pieces of 256 KiB instead of 32 KiB: time until the signature | 60 MiB | 28 (26 to 30) | 22 (21 to 24) |
| | 600 MiB | 910 (246 to 939) | 851 (267 to 907) |

The second change began with a wrong guess. On a disk, Go published 600 MiB in 1,369 against Rust's 988, and the small writes were blamed. The alternating run shows
only 6% at that size, less than the spread. The gain is at the chain's size.

## What the suite found

`tests/test_conformance.py` drives each session through a small program that reads JSON commands. The benchmark uses the same programs.

- Python's `http.client` takes a response head that ends with its connection as complete. The missing headers then looked like a permanent error. The client now looks for a first byte of the body.
- It found no fault in the Rust session.

A language model that followed the manual in an empty directory found that Go accepted a header or turn whose producer was left at its zero value, and that its example took the body of
`PUT /v1/schedule` as a view with version 0. Both are now refused.

Fifteen rules of the two new sessions were then removed one at a time, and twelve removals failed a test. Naming the producer in a publish did not, in either language,
because the session sends its view first. It matters only where the relay has a higher version than the session, which the test now sets up. The third was Go's guard
against a transport that reads a body after the call has returned: a real transport closes the connection too soon to show it, so its test now has a fake one.
