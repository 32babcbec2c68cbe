# Bug 522: followers get the blocks of an outage long after their gateways

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** A group of 70 was cut off for 16 s, with witnesses of 7 MiB. Its gateways uploaded about 50 copies of each, and the last follower needed 13 s more than they.

**Cause.** `insert_chunk` scatters a chunk from an upstream peer only if its witness has been live, so each follower requests the others from the gateways. Below 128 chunks all begin at chunk 0, and can exchange little.

**Fix.** Each node begins a download that is not live at a random chunk. That offset was rounded down to a multiple of 64. Lag in the test, in ms (virtual time):

| Order of requests | Lag |
|---|--:|
| Before | 690 |
| **From a random chunk** | **390** |
| The rarest first, from a complete holder | 410 |
| Both | 390 |
| A prefetch's smaller window: alone, and with a random chunk | 650; 420 |

Scattering the missed witnesses was not built: followers would treat them as live, and delay the newer blocks.
On real processes, the lag fell from 13 s to 2.5, and the gateways uploaded 153 copies for 17 blocks (one run, on a machine so busy that live blocks lagged by up to 1.8 s).

**Cost.** A client can read the start of a small old witness only later in its download. A gateway still uploads about 10 copies of a missed witness of 1 MiB, because followers request it at once.

**Test.** `followers_get_the_blocks_of_an_outage_within_400_ms_of_a_gateway` in `crates/protocol/tests/rules/followers.rs`.
