# Bug 79: the documents promise less than the requirements, or contradict each other

**Found by** a language model that listed every promise in the requirements and the manual.

**Symptom.** Nineteen conditions narrowed the requirements, several added after a failing run, and eleven pairs of statements disagreed.

**Cause.** Failures had been answered with caveats.

**Fix.** `docs/promises.md` keeps a condition only if no system could do without it. Every other shortfall is a bug in the README's
known issues. A language model judged each row by reading; a document has no test.

| | Condition | Result |
|---|---|---|
| N1 | Trusted validator, authorities and fsync; listed peers; no outside saturation | Kept. The schedule needs a source, and a cap per peer needs a bound on identities |
| N2 | Nodes keep different sides; a failover changes the commitment | Kept. Agreement needs consensus, and the schedule defines the producer |
| N3 | After a disk loss, an informed peer is needed; `force-ready`; a lone node | Kept: no other copy of the choice exists. A lone node now waits, and a forced one does not sign. Choices lost although a peer has them: bugs 12, 128, 153, 180 |
| N4 | A lost signing record, two signers or a reset permit a second signature | The reset is fixed. The lost record is bug 15. Two signers: kept, as two holders of a key need not communicate |
| N5 | Only equivocation is proof; withholding has no evidence; blame needs a verdict | Kept. Silence proves nothing, only the validator executes, and the requirements ask for local blame |
| N6 | The checker needs evidence only after 4 MiB | No condition of the relay: `one_corrupt_chunk_blames_exactly_its_server` |
| N7 | Silent, replaced and unneeded connections close | Kept. A silent peer looks like a dead one, and no close is a penalty |
| N8 | No schedule or disk counts as faulty; observers, slow links and returning nodes are not due | Kept. P1 needs the schedule, a durable choice and catch-up. Observers are not validators. The 2 s are one block interval, not a proved minimum |
| N9 | Faulty, failed or replaced producers | Kept. No single witness exists, or P5 caps its producer. The fifth sibling is bug 117 |
| N10 | Sizing and kernel settings | Kept. The links and socket buffers must carry the bytes. One core is in bug 76 |
| N11 | 1,000 hosts | Bug 75 |
| N12, N13 | Measured misses; ten mesh peers | Bugs 76, 77 and 118. The promise does not exempt them |
| N14 | A forged report delays a starting node | Deleted from the promises: bug 43 |
| N15 | Nothing without a schedule; 131,072 open heights; holding back | Kept. Signatures need the schedule, storage is finite, and holding back is flow control |
| N16 | Announcements are held until finality, within schedule and quota | Kept. Holding what cannot be verified is unbounded, and both kinds are recovered |
| N17 | Caps add up, reset at a restart, and omit a buffer and some duplicates | Kept. The required cap is per peer, and duplicates can be honest. Padding is deleted from the promises: bugs 48 and 49 |
| N18 | Late replies with one or two peers | Fixed in bug 49 |
| N19 | Pushes, storage shares, spare capacity for observers | Design, not a condition. Pushed chunks use the receiver's credit, and are verified like pulled ones |

| | Contradiction | Result |
|---|---|---|
| X1 | The deadline and its misses | The misses are known issues, to which the promises link |
| X2 | Held or read | The promise is "held"; the checker says that it is stricter |
| X3 | Private nodes due or not | Due in both pages |
| X4 | Observers and slow links | Not due; the checker adds looser bounds |
| X5 | Budgets of 72 KiB/s against a cap of 64 | See below |
| X6 | Simulated times for 1,000 nodes | The README puts the measured miss beside them |
| X7 | A mesh with 0.1% loss | It misses only in the simulator |
| X8 | Stalled finality | Delivery continues up to the limits in `docs/storage.md` (N15) |
| X9 | Unsigned rosters | They apply locally; only a signed one can have too few signatures |
| X10 | `tip_height` | Headers, or after 10 s the latest live witness |
| X11 | The Python example | Called minimal. It finalizes each block, so it has nothing else to resend |

**The rates.** Probes and offenses are also charged to the other budgets, and add nothing. Padding did: a flooder that used every budget got 68 KiB/s in
`flooder_that_uses_every_budget_and_reconnects_stays_within_p5` (`crates/peers/tests/rules/budgets.rs`). The wasted budget now refills at 20 KiB/s
instead of 24. The burst of padding is bug 49.
