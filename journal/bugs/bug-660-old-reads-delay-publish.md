# Bug 660: reads of old blocks delay a publish

**Found by** the run on [500 hosts](../hosts-500.md#the-three-causes): a producer that had just restarted signed after 521 ms instead of 60, while its validator read the witnesses that it had missed.

**Cause.** The upload shares the API's thread, and the host's cores, with those reads. An earlier attempt let each of their batches sleep once for 4 ms. That left each read 64 MB/s, and gained a tenth.

**Fix.** Each piece of an upload reserves the thread, as a backlog of the newest block's read does. A batch of an older read now waits for as long as the reservation is renewed, up to 40 ms.

One loaded machine. The relay and a Python client that hashes what it reads share two cores. The whole publish call of 60 MiB and the header's post, in ms: the median and the worst of six, in three alternating runs.

| Concurrent reads | Before | After |
|--:|---|---|
| 0 | 132, 146; 123, 126; 131, 141 | 140, 154; 136, 157; 123, 134 |
| 3 | 276, 399; 249, 358; 376, 576 | 266, 485; 159, 178; 210, 349 |
| 16 | 1,072, 1,379; 1,089, 1,220; 1,072, 1,365 | 306, 561; 519, 698; 527, 661 |

The rest is after the signature: the reads resume while the witness is stored.

**Cost.** With a publish every 0.7 s, 16 reads together got 1,520 to 1,650 MiB/s instead of 1,650 to 1,790.

**Test.** `older_read_waits_for_a_fast_upload_but_does_not_starve` in `crates/relay/src/api/read_priority.rs`.

**A regression of the first form,** found by a language model that tested it: each piece reserved 4 ms whatever its length, so an upload at 12 MiB/s made an old read take 4.9 s instead of 0.03.
The reservation is now 4 ms for each MiB. That read takes 0.03 s again, and 0.32 s beside 100 MiB/s. The publish took 158 to 227 beside three reads, and 336 to 426 beside 16.
