# Five guarantees for three sessions

## Problem

Language models that tested release 0.5.0 showed 21 faults of the Rust, Go and Python sessions with scripts (bugs 360 to 379). Most were in one or two languages, because the
three had drifted apart. [Integration](../docs/integration.md#what-every-session-does) now states five guarantees, and the conformance suite checks them in each language.

Run against the clients of 0.5.0 and the new relay, the suite's tests failed 16 times in Rust, 13 times in Go and 15 times in Python, and each earlier test that is unchanged passed. Several
failed in a language for which no script had shown the fault: `signed`, the late request and the resumed range failed in all three. The test of 30 s was not part of that run.

## Options

Only the chosen option of each row was built. The others were rejected by argument, and have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Whose witness is a read's? | The relay names the block and the producer | Comparing the session's state before and after the read, as before: it cannot know what the relay had. A parameter `producer`: a failover during the wait would leave the read waiting for the replaced one |
| Late requests | A number for each queue, compared at each poll of the handler, and a reset of closed sockets | The reset alone: a proxy still holds the request. One comparison at the start: a body can follow its head by seconds, and a list is applied in batches. A lock for each queue: Rust's repeated copy would wait behind the stalled one. A number for each header and verdict: the relay would store as many |
| A range's headers | Through the queue of inputs, with `post_headers=false` | Numbering the range's request: it waits for its first witness, and each live header would end it |
| A 507 in Go and Python | The call repeats it until its deadline | Returning it at once: the manual says that calls retry, so a short fault would end a validator |
| A verdict without a commitment | Reported once after 30 s, and still sent | Failing `synchronize` until it arrives: for an abandoned block that is never, and the manual says to call it until it succeeds |
| Finality and a pending `valid` verdict | It passes, and does not prune the verdict | Waiting: each restart would hold finality until catch-up ends. The relay withdraws evidence at a final height too |
| Which root leaves first | The oldest final one | The lowest: a root of a range would leave before its verdict |
| The Rust range | `session.client()` carries its session | Only a new method: programs that follow the manual of 0.5.0 would keep the faults |

## Python

A signal handler or a finalizer runs between any two instructions of the caller's thread, and can raise or call the session. A reentrant lock would end the deadlock, but the handler would then see
half a change, and an exception would leave one. So the state belongs to a worker thread, and a caller only uses `SimpleQueue`. Two more workers send the inputs and the results.

Reads and publishes stay in the caller's thread, so nothing touches its buffer after an exception. Their socket is nonblocking, and checks the call every 50 ms. Ending a wait by `shutdown` from another
thread would be immediate, but races with `close` for the descriptor. A socket's own timeout cannot be told from the `TimeoutError` of a SIGALRM handler.

After a fork the session continues. Refusing that would be simpler, but breaks a pool of workers that inherits one. The child has a stale copy of the state, so the question is what it may send:

| Option | Result |
|---|---|
| Everything, as in 0.5.0 | It undoes the parent's corrections at each new relay process |
| Only what was pending at the fork | Built first, and wrong twice: a late child undoes corrections (bug 380), and its view lacks the roots (bug 381, 3 of 3 trials) |
| Nothing, and every call goes to the parent | Not built: it needs a protocol between the processes, and ends with a parent that daemonizes |
| Its own updates, after the parent's view, and the rest once the parent is gone | Chosen. 0 of 3 trials. A call of the child can wait for the parent's poll, up to 1 s |

The parent holds one end of a socket pair, whose end of file tells the child that it is gone. A process ID cannot tell that: it may be a zombie's, or reused. Shared memory has the relay process that
the parent has initialized, and a hash of the latest header, verdict and roster for each key, so that no process sends one that another has corrected. The table has 524,288 slots, and a collision forgets a correction.
Several children of a parent that has exited each resend their copy, so one can precede another that has more roots.

## Cost

New divided by old, from medians of 7 to 101 alternating calls through the conformance drivers. One machine, one relay in a tmpfs, and a load average of 85 on 32 cores, so a ratio within about 0.2 of 1 is noise
for the large sizes. Rust's times, and those of headers, verdicts and ranges, include the driver's pipe and files.

| | Go | Python | Rust |
|---|--:|--:|--:|
| Read: 1 KiB, 777 KiB, 19,000 KiB, 60 MiB | 1.12, 1.00, 0.85, 0.78 | 1.21, 1.08, 0.91, 1.00 | 1.08, 1.00, 0.83, 1.03 |
| Publish: the same | 1.03, 0.88, 0.86, 1.05 | 1.12, 1.15, 0.98, 0.91 | 1.01, 0.96, 1.05, 1.00 |
| One header | 1.05 | 1.19 | 1.06 |
| One verdict | 1.06 | 1.27 | 1.10 |
| A range of 2,000 witnesses of 1 KiB | 1.13 | 1.44 | 1.28 |
| The slowest read of 60 MiB, old and new, in ms | 55, 51 | 47, 231 | 208, 329 |

Python's small calls pay 0.2 to 0.7 ms for the switches between threads, and its range 37 µs for each witness.

## Wrong guesses

- Reporting each rejected update was expected to change no test. Two Rust tests had relied on a silent drop, one of an invalid roster and one of a finality without turns.
  The validator of `witness-testnet` tolerates such a finality, and now also from `synchronize_state`.
- The first test of an overdue verdict never ended. A relay without peers answers `not_ready` unless the header has a root, and that wait has no limit, by design.
- Moving the locks to worker threads seemed to make finalizers harmless. But a collection can run the program's `__del__` in a worker, so the wait for the state has a limit too.

## Under load

Six runs of 60 s, two in each language, had four concurrent callers with timeouts of 10 ms to 2 s, ranges, corrected verdicts, and a failover for a quarter of the blocks. The relay was killed, paused or emptied about 30 times in each.
All 4,742 blocks were read with the right bytes. No call failed permanently, and no Go or Python call, Rust read or Rust range ended over 1.5 s after its timeout. The relay ended with the right finality, no
excess evidence, and all evidence for the blocks after its last wipe. The author of the fixes wrote that checker.
