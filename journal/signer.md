# A separate signer, and secp256k1 producers

## The signer

A standby relay with a copy of the key has its own signing record, so a failover could sign two witnesses. The record must have
one owner. The signer is the relay's signing record behind a socket: TLS with the peers' raw public keys, and one JSON request per
signature. HTTP with a bearer token was rejected, because it needs certificates to be safe between hosts.

A dial costs two more round trips, so the relay keeps connections open and probes them. With one connection a publish would wait
behind a probe; with two, one is always free. Requests are idempotent, so a broken connection is retried once on a new one.
A request without a reply counts as signed in the API's errors, since it may be.

Median time of a publish call of 1,000 bytes, in ms. One machine (32 cores, AMD EPYC, ext4, load average about 30), release builds,
three runs of 100 calls, the three relays in turn. A proxy on loopback added the delay, and its own cost is included.

| Added round trip | `d7c1c22` | Local key | Signer |
|---|---|---|---|
| 0 | 4.10, 4.29, 4.23 | 3.98, 4.17, 4.06 | 4.37, 4.68, 4.53 |
| 20 ms | 4.72, 4.58, 3.87 | 4.43, 4.26, 3.54 | 25.87, 25.72, 24.80 |

The signer adds one round trip and 0.4 to 1.5 ms. Its fsync replaces the local one. The path with a local key is no slower than
before. It was not measured between hosts.

## secp256k1

| Option | Cost |
|---|---|
| A scheme byte, and keys and signatures of variable length | a new layout, in every crate, frame and store |
| The 32-byte x coordinate, with Schnorr signatures | the chain knows only addresses, and the scheme is not visible in the key |
| **The address after 12 zero bytes, and a compact recoverable signature (EIP-2098)** | no format changes |

The producer is part of the signed bytes, so the scheme is too. An Ed25519 key with 12 leading zero bytes takes 2^96 trials to find.
A high `s` is rejected, so a third party cannot make a second valid signature. The message starts with `w` (0x77) and text, which is
neither an Ethereum transaction nor an EIP-191 message, so a chain's own key can sign it.

`k256` was chosen over bindings to libsecp256k1: it is Rust, and shares its hash and signature crates with `ed25519-dalek`. That left
libsecp256k1 as the independent implementation. A Python script builds the vectors with it, and they matched at the first run. The first
four all had an even parity bit, so the set was changed to cover both.
