# The release checks of 0.5.0

One machine with 32 cores, shared with other work. The [independent check](independent-check-0.5-final.md) ran beside these.

| Check | Commit | Result |
|---|---|---|
| 5,000 new sweep seeds from 52000000 | `73010b4c` | 4,999 pass. 272 of 205,993 blocks with a deadline were late, 203 of them with CUBIC |
| Further seeds from 63000000 | `771cb38c` | Stopped before its end, with one failure |
| A rolling upgrade from 0.4.0 under load | `8ea61daa` | Passes |
| `.ci/run` on a fresh clone, with the README's two commands and each release's data | `8ea61daa` | Passes in 27 minutes with about 43% steal time. An earlier commit took 14 |
| The 141 reproductions of earlier bugs, 30 of them adapted to the upgrade steps | `73010b4c` | 140 give the right result. A restored snapshot needs its documented manual step |
| The same, at a load average of up to 205 | `771cb38c` | Five more missed a deadline, and one failed in its setup |
| Those five on an idle machine | `771cb38c` | Four pass. Behind a policer, the first block took 1,770, and 1,530 and 1,380 in two more runs; with `71514a9d`, 1,420 and 1,360. That is a known issue |
| Power losses, kills and stops of a producer on ext4 and XFS, 180 s each | `771cb38c` | No confirmed call of 53,220 was lost in 1,136 cycles |
| `cargo test --workspace` on two cores | `fe628daf` | Passes in 20 minutes |

## What they found

**A stop during a publish looked like a lost store.** The power-loss campaign reported twelve lost witnesses within 40 s, and passed on 0.4.0. The first guess was the new disk reserve, but `71514a9d` failed too.
The second was the start marker, which lives on a volume that keeps its power. The bytes were all there: the relay answered 503 until it got the chain view again.
A stop ended the driver first, and a publish that was signed just then stored its body without its commitment. The next start takes such a body for proof that the store has lost records.
It needed no power loss, and no other check had seen it, because validators resend their view after each restart.

| Option | Why not |
|---|---|
| Drop that inference | It recognizes a store that was written back into its own files |
| Store no body once the driver has stopped | The witness may already be announced, and nobody else has it |
| **A stop first lets announced publishes record their commitments, and later ones announce and store nothing** | Chosen. It waits for at most 1.5 s |

`stop_during_publishes_is_not_taken_for_a_loss` failed three times of three before, and passed twelve of twelve after.

**The two sweep failures are slow reads after a late header,** and `71514a9d` has both.
In seed 52004337 the header came 12 s late at a node without a disk cache, whose second download took 279 ms against a bound of 250. That is a [known issue](../docs/known-issues.md#reads-wait-or-fail).
In seed 63000516 a wiped node held the witness and accepted it 3.8 s later, at a height that its producer had flooded, with half of the nodes on the base protocol. That fits [bug 237](bugs/bug-237-hostile-pages-prolong-catch-up.md)'s delays, and was not traced.

**The failed setup** is a race of two relays with one key, which occurred in that run and not in four more. The relay that lost it was not ready after its store was damaged.
A key whose record lacks a known signature makes a relay unready by design, but the log was not kept, so that cause is a guess.
