# Operator trial

A language model that wrote none of the code ran this trial once, from the manual alone. **It passed:** no step needed all operators
together, and no block was missed. It used 12 nodes on loopback and 4 cores, two producer keys, and 1 to 4 MiB every 2 s.
The releases, `c68d9d4` and `eda3709`, are one commit apart and have the same extensions, so no protocol change was tested.

| Heights | Step | Result |
|---|---|---|
| 48 to 71 | A join and a leave, each by a roster with 2 of 3 signatures, applied at one node | All nodes took both rosters |
| 72 | An address change | Restarted peers dialed it, although a newer roster kept the old one |
| 83 to 93 | SIGKILL of the primary in its turn, with a separate signer | The standby published 7 blocks, and refused other bytes for block 83 |
| 94 to 132 | A rolling upgrade of all relays and the signer | Each relay was ready within 0.24 s |
| 134 | An observer starts 80 blocks behind | It read them in 3.5 s |
| 154 to 182 | Restarts without observer slots, a second join, a signer restart in its turn | No publish failed |

All 187 blocks were published, and all 2,366 expected reads matched. The primary read 9 blocks up to 18 s late, after its outage, and
restarts interrupted 4 calls, whose retries succeeded. Outside the primary's and the observer's catch-up, 2,269 reads ended a median of
0.06 s and at most 0.23 s after the start of the publish. The commands of `docs/operation.md` also ran, with another address and 4 MiB.

## Findings

1. A node that its roster omits is ready with no peer connected, although P1 requires a catch-up. **Fixed:** it now waits for the roster's nodes.
   The same fault let a node whose first roster came from the API skip catch-up; its first peers now restart it.
2. `config check` reads only `roster_file`, which a received roster does not update. After a join it warns "no peer admits it", and `--strict` fails.
3. A stopping relay can answer 507 `storage_failed`, which the API reference explains only as a failed write or stalled finality.
4. The error for too few roster signatures blames an edit or the `chain_id`, not the missing signature.
5. An advertised address is hard to confirm: `roster show` keeps the old one, and `peers` shows an inbound connection's source.
6. The changelog's "restart all nodes at an agreed time" does not say that builds with protocol 3 are exempt.
7. The manual omitted a signer's upgrade, a standby's inputs, and that a joining node can take observer slots. It now has these, and 2 and 5.
