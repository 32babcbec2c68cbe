# Independent check of 0.5.0

A language model that wrote none of the code checked the promises on real processes, from `b3411c31` to `f8cbe597`. It found one second witness,
one wrong answer, one hang and four faults of archives. All seven are fixed, and their reproductions pass. One limit after an equivocation is [open](#open).

## The promises

| # | Promise | Source | Check |
|--:|---|---|---|
| 1 | Only the bytes that the scheduled producer signed are delivered, and only after the header | [P1](../docs/promises.md#p1-only-the-committed-bytes) | Own BLAKE3 of each body; own Ed25519 verification of the commitments of publishes and ranges |
| 2 | A node accepts one witness per block, also after a lost or restored disk | [Fault model](../docs/promises.md#the-fault-model) | All reads, ranges and imports of one node and block are equal |
| 3 | A key signs one witness per block, and `signed` is false only if it has not | P1, [storage](../docs/storage.md#the-signing-record), [signer](../docs/signer.md) | Other bytes are published after each restart of a producer |
| 4 | Bad bytes are blamed on their sender, a bad witness on its producer, and nothing on an honest peer | [P2](../docs/promises.md#p2-blame-goes-to-the-right-party) | Each node's evidence and penalties, every 2 s |
| 5 | Each connected node gets each witness within 1.5 s, also if it precedes its header | [P3](../docs/promises.md#p3-delivery-within-15-s) | Every block is read at every node; times are compared with runs without faults |
| 6 | Nothing unverified is served after a restart | [P4](../docs/promises.md#p4-nothing-unverified-after-a-restart) | Body files are damaged, in stopped and in running relays |
| 7 | A flooder costs at most 16 MiB in the first minute | [P5](../docs/promises.md#p5-floods-are-bounded) | The victims' counters |
| 8 | Rollbacks, failovers and roster changes need no restart | [API](../docs/api.md#the-chain-view), [operation](../docs/operation.md#change-the-roster) | Every node is ready at the end, and has read the final branch |
| 9 | A range has the selected blocks in order, an import takes only the signed bytes, and an archive fetches what it missed | [History](../docs/history.md) | Each node reads the whole chain at the end; imports of wrong bytes; an archive's files |
| 10 | Private nodes and followers get the same guarantees of content | [Operation](../docs/operation.md#sentries), [followers](../docs/followers.md) | Checks 1 to 9 at those nodes |
| 11 | A ban is immediate and durable, and the read-only token changes nothing | [Operation](../docs/operation.md#act-on-a-bad-sender), [access](../docs/access.md) | No connection or chunk during a ban, also after a kill; a post gets 403 |
| 12 | `network report` accuses no honest node, and `doctor` runs beside a loaded relay | [Report](../docs/network-report.md), [doctor](../docs/doctor.md) | Accusations and exit codes; one report read against known faults |
| 13 | 0.4.0 interoperates, and upgrades are rolling | [Changelog](../CHANGELOG.md) | Checks 1 to 12 with about half of the nodes on 0.4.0 |
| 14 | A relay needs 512 MiB, stops within 5 s, and recovers from a full disk | [Operation](../docs/operation.md#sizing), [storage](../docs/storage.md#failures) | Anonymous memory, file descriptors, exits and panics |

## Method

A recorder and a checker in Python share no code with the testnet. Each relay ran in its own network namespace, on one machine with 32 cores and a RAM disk.
Other work kept the load average between 40 and 190. A typical network had 20 relays: ten roster nodes with two archives, a joining node, two sentries with two private nodes,
and a follower group of five. Caches, retention, I/O threads and shared buffers varied by node. Validators followed the five rules over plain HTTP, or used the Python session.

Blocks of 17 bytes to 3 MiB came every 0.2 or 0.6 s, with reorgs, failovers, rollbacks and roster changes. Five runs had 20 to 60 MiB. Ranges, imports, reports, `doctor` and aborted reads ran beside them.
Up to a fifth of the nodes, or half in three runs, were killed, stopped, paused, cut off, given 1% of a core, a lossy link or a full disk, or lost their directory, store or signing record, or got an old copy of them.
A second relay with a producer's key equivocated. Two patched relays corrupted every third chunk, and sent unrequested padding.

In one run the recorder's session validators stopped at an equivocation, because they did not pin. It was repeated with that corrected.

The checks can fail: 18 wrong records that were added to a history were each reported. Without its list of hostile nodes, the checker reports their blame as wrong.

## Runs

| 32 runs of 10 to 44 relays | Count |
|---|--:|
| Calls; blocks; bodies hashed | 505,375; 5,656; 209,589 |
| Faults; rollbacks; equivocations | 2,010; 88; 133 |
| Attempts at a second signature | 2,860 |
| **Wrong bytes, second witnesses or signatures, wrong blame, ineffective bans, crashes** | **0** |
| Most anonymous memory | 371 MiB |
| Reads of nodes without a fault; those over 1.5 s | 50,137; 311 |

The late reads say little. 202 are from the runs with large witnesses, one of which exceeded the machine's capacity on purpose. Without faults, 67 of 240 such reads were late, up to 7.9 s.
On 8 cores at a high priority that run had none of 160, and the worst took 0.71 s. With small witnesses the worst took 2.9 s, and 2.1 s without faults.

In 300 s with 1,408 blocks and 33 rollbacks, file descriptors stayed within 2 of their count. Memory grew by 4 to 11 MiB after the cache had filled; the run was too short to show where that ends.
A primary and a standby raced with different bytes through one signer, during 138 kills: none of 391 blocks was signed twice.

**A holder of an earlier release.** With a holder of 0.3.0, 7,000 blocks of another signer and a round trip of 250 ms, `8badacad` delivered a second witness if the header came late.
With the [request for single blocks](bugs/bug-237-hostile-pages-prolong-catch-up.md), the node reported `equivocated`. A holder of 0.4.0 omits the other signer, and did not need that rule.
The first attempts failed to reproduce the fault: a read's lookup found the choice, or a holder with the same schedule detected the equivocation itself.

## Found

| Fault | Frequency | Fix | Afterwards |
|---|---|---|---|
| A wiped node accepted a second witness, because the handshake counted against the reply of a holder 350 ms away | 6 of 8 restarts; 0 of 32 up to 280 ms | [Bug 290](bugs/bug-290-handshake-counts-against-reply.md) | 0 of 16, at 350 and 440 ms |
| A relay that was down during a rollback answered a range without `headers` with the abandoned branch | Deterministic | `ca06fb2a` | An error |
| As an archive, it never fetched the new branch, and counted nothing as missing | Deterministic | `ca06fb2a` | All 50 witnesses |
| An archive that was paused or cut off, and got finality without headers, kept an uncounted gap | Deterministic | `ca06fb2a` | All 1,500 |
| A range stalled until its timeout: later witnesses filled a cache of 32 MiB, and the next one got no memory | 2 runs, and a few percent of the ranges of a reproduction | `57334f6d` | 0 of 120 |
| An archive counted an imported witness as missing until its next attempt, and an abandoned header permanently | Deterministic | `ca06fb2a` | Correct counts |

The stall first looked like a regression, because two older builds passed 24 ranges. The commits that this pointed to were not the cause: the timeline showed the wait for memory.

## Open

- **After an equivocation, a private node or a follower can lack the side that it has pinned.** Its state stayed `unavailable`, although a roster node held that side. Its sentries or gateways had presumably
  accepted the other one, and a relay fetches only its own choice. This was seen in one run, at two nodes. P3 exempts such a block. It is [bug 291](bugs/bug-291-pinned-side-behind-sentries.md).
- Some witnesses were unreadable at the end of a run: a side of an equivocation that no other node had accepted, and one final block in a run with 176 faults. Wipes and damage
  that removed every copy fit the record, but the disks were not inspected.

## Replaced tests

| Test | Verdict |
|---|---|
| Linear time of catch-up (`632c7411`) | As strict: the same sizes and bound, on the median of 11 pairs. Quadratic time would give about 256 against the bound of 32 |
| `assert_lost_choice_is_recovered` | Stricter: the same assertions, after a decision, and one expected failure fewer |
| The view's limit; the root before catch-up; extension names; substitutes; paced offers; starved hosts | As strict for the present rules |
| The template's defaults | Slightly weaker: it no longer shows that `retention_blocks` and `disk_cache_mib` are unset by default |
| `assert_no_delay` in `floods.rs` (`d4276072`) | **Weaker by 5%.** At first it subtracted a flooder's repeated requests without a limit, so a second whole copy passed. `847bf025` limits that to 16 chunks; the excess has grown from 3 to 13 |

These verdicts are from reading the changes.

## Not covered

Several hosts, more than 44 relays, power loss, real disks, and the deadline on realistic links: the kernel had no `netem`, so a TCP proxy added the delays.
Floods of valid frames, forged announcements, and hostile replies in catch-up. The flood was measured only by the victims' counters.
The Go and Rust clients, the event stream, embedding, encrypted keys, Web3Signer, secp256k1, key moves, observers other than gateways and a joining node, and the stores of releases before 0.4.0.
