# A read-only token, encrypted keys and Web3Signer

Every token could publish and finalize, no other user could read its file, and a producer key had to be a plain file.

## A reader is more than a list of routes

Allowing only `GET` was not enough, because a read had side effects. It marked the witness as read, which decides whom a verdict without
a root blames. It started downloads that share the link and the cache with live blocks, and it fed the timeline and the timeout alert.
A reader now does none of these. The price is that it cannot read what the relay has evicted; an observer can. Ranges were left out for the same reason.

All calls share one thread, so readers also needed limits. The validator's publish and read of 40 MiB beside 32 looping clients, as median (maximum) in ms,
on one busy machine with 8 cores and a debug build:

| The clients | Samples | Publish | Read |
|---|--:|--:|--:|
| None | 6 | 101 (113) | 25 (31) |
| Fetch the witness with the full token | 6 | 1,880 (3,066) | 327 (795) |
| The same with the read-only token and 8 response slots | 6 | 94 (961) | 51 (91) |
| None, in a second run | 12 | 108 (670) | 22 (42) |
| The read-only token, 8 slots and 512 MiB/s | 12 | 120 (663) | 29 (103) |
| Fetch a view of 20,000 turns with the read-only token | 12 | 104 (321) | 29 (181) |

With the full token, that view stopped the thread for 2 to 3 s at a time, and the run timed out. A limit on requests per second would not cover it, because
one request costs from microseconds to tens of milliseconds. So the relay measures each reader's handler, and pauses readers for nine times as long.
I first took the publish of 961 ms for starvation, but the second run has such outliers without any reader. The byte rate improved only the read.

The packaged service cannot call `chown`, and its user namespace hides other groups. A setgid directory gives the file its group without weakening that sandbox.

## Keystores

| Option | Result |
|---|---|
| The crate `eth-keystore` 0.5 | Rejected: its interface takes a path and returns a key, so the cost cannot be checked on the bytes that it then parses |
| `scrypt` 0.12, with AES and PBKDF2 from the TLS library | Chosen. It accepts `n = 2^18` with `r = 1`, which RFC 7914 forbids by an erratum. It adds a second version of five hash crates |

A start read each key three times, which would have cost 3 s with scrypt. The keys are now read once, and passed to the signing records.
A record is named after its key file, so `key encrypt` replaces the file instead of writing a second one.

## Web3Signer

A section of the configuration would have needed its own record path, lock, import and export, in the relay and in the signer. A key file that points
to the server gets all of them unchanged. Recording and signing are now two steps, and only the record can create the value that the second one takes.

Its OpenAPI document does not give the signature's layout, and its example is a 96-byte string. The source has it: Keccak-256 of `data` without a prefix, then `r`, a low `s` and `v`,
under the 64-byte public key. That is the commitment's scheme, so the wire format is unchanged.

The client is `hyper`, which the relay had. A blocking one would have fitted the record's thread, but would hold it for the whole call.
[Performance](../docs/performance.md#keys-and-readers) has the publish times.
