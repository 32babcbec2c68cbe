# Client, monitoring and operating procedures

Figures are from one machine with 32 AMD EPYC cores that other work shared (load average 40 to 120
unless stated), with data directories on tmpfs.

## A client that survives a restart of its relay

Headers are not durable, so a restarted relay delivers nothing until the validator repeats them.
Comparing `Relay-Instance` on each response is not enough: a wait for a witness at the new process gets
no response until its timeout, and the connection pool reconnects without an error. Options:

| Option | Result |
|---|---|
| Resend only after a connection error | Misses a restart between two calls. |
| A background task that polls | Every client needs a task and a shutdown path. |
| Ask `/healthz` before each wait | One more loopback round trip for each block. Chosen. |

The retries and the remembered state are in `Session`, apart from `Client`, because the testnet must
record every single request. None of these options was timed.

## Catch-up starved by a small memory cache

The first run of the returning-validator test hung: one missed witness stayed `downloading` for the
whole 60 s timeout. The first guess was a lost request that was never repeated. A trace of the open
transfers showed that the transfer had never been opened. A background download could not evict a
complete witness that was still live, and at four blocks a second the live ones took about 7 of the
cache's 8 MiB. By the same arithmetic, 60 MiB blocks starve a cache below about 180 MiB.

A cache of 16 MiB made the test pass, which hid the fault. Now a stored or superseded witness gives way
to a background download, and the test has its 8 MiB again.

| Outage | Disk cache of the returning node | Rate | Share of the spare rate |
|---|---|---|---|
| 30 blocks, first core, load average rising to 900 | none | 468 Mbit/s | 59% |
| 30 blocks | none | 578 Mbit/s | 73% |
| 300 blocks | 1 GiB | 692 Mbit/s | 88% |

The spare rate is the link's TCP payload rate (956 Mbit/s) less the live blocks (168 Mbit/s). Without a
disk cache, the eight newest witnesses crossed the link twice: the node fetched them at its start and
evicted them before the validator, which reads in order, reached them. In a short outage that is a
quarter of the bytes.

## When a returning node is due

The first full-size runs of the roster change and the key rotation failed, with worst reads of 1,799 and
2,000 ms. In the logs of the other nodes no download took more than 1,205 ms. The test had demanded the
deadline from a node as soon as `/readyz` succeeded, while the promise begins 2 s after its return. The
test now uses the promise's definition, and still checks the bytes of the earlier reads. In the later
runs, the reads that this exempts were never slower than the worst of the others.

Two runs failed with 22 s and 28 s while a network of 1,000 processes ran on the same machine. Their
timelines show 3 s of download and then 16 s and 25 s in the validator's read; both ended within 2 s of
each other, in separate test processes. The cause within the overloaded machine was not isolated.

## Alerts

The download histogram first counted every witness from its announcement, also those that a node
fetches in the background after a start: 1.6 to 14 s in the catch-up test. Every restart would have
raised `WitnessLate`. Only blocks announced after the node became ready count now. A witness that never
arrives is in no histogram, so waits that time out have their own counter and alert.

## Files as people save them

Of 26 variations each of a configuration and a roster (encodings, line endings, pasted characters,
missing and empty values) and 10 of a key file, one was misread: `data_directory = ""` meant the
configuration's own directory. An empty path is now an error. Decoding is one call to `encoding_rs`,
which follows a byte order mark.

## The package

The signing record is written beside the producer key, so keys belong in the service's state
directory and not in `/etc`, which the sandbox makes read-only. `ProcSubset=pid` is left out of the unit,
because it would hide the kernel settings that `status` checks. In a Debian 12 virtual machine with
systemd, the package was installed, relayed a witness without a warning, restarted after SIGKILL and
after an upgrade, and was purged with its keys left in place. `systemd-analyze security` rates it 1.2.
