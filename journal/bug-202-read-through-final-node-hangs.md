# Bug 202: A large read through a neighbor with higher finality sometimes hangs

**Found by** a language model testing the fix of bug 186.

**Symptom.** In a line of three nodes on loaded cores, the middle one had finalized height 10, and the producer published 60 MiB at height 1.
The last node's read ended after 20 s with 404 `downloading` in 3 of 42 runs, and took 5 s in 11. Without that finality, 41 of 41 took at most 0.6 s.

**Cause.** Not found. In two hangs, the producer counted 133 more chunks as sent than the middle node received, which had requested over 5,000 for a witness of 960.

**Not fixed.** No change was built.

**Tests.** None. It has only been seen now and then, with real processes.
