# The last chunks of a cell

Figures are simulated, in ms to the last node for 60 MiB.

## Problem

With four strikes on the producer's peers, the relay had sent everything at 730, and Singapore finished at 1,265. The
causal path of each late chunk showed why. A duty had died with a member, and a healthy cell in Frankfurt held the chunk from
575 on, but Singapore imported it at 1,176. An import waits for an offer, a margin and the turns of three importers, each a
round trip long, and does so again in every cell of the detour.

## Options

| Change | Case | Without | With |
|---|---|---|---|
| A cell requests its gaps at every adjacent cell, ahead of offers. **Kept** | four strikes, 1,000 nodes, mean of 4 seeds | 1,410 | 1,161 |
| The same | a random fifth pauses at 450 ms | 957 | 924 |
| The same | the producer's peers pause at 150 ms | 1,158 | 1,174 |
| The same, after [scattering](entry.md) existed | 12 hard scenarios at 500 nodes | 1,296, 3 late | 1,201, none |
| A gap after 120 ms, not 80. Rejected | the same | 1,201 | 1,226 |
| Up to 960 gaps, not 128. Rejected | the producer's peers pause, 2 seeds | 1,045 | 1,128 |
| An imported chunk starts a new tree. Rejected | three cases, 2 seeds each; the dial interval differed too | 1,163 | 1,181 |
| An adjacent cell that is 32 chunks ahead becomes the feeder. Rejected | the same | 1,163 | 1,164 |

Wrong guess: that duplicates are nearly free, because one costs a cell two sends where a chunk costs 32. That holds for single
chunks. With hundreds, two importers often distribute the same chunk, and the download ratio reached 1.16 on links that were full.

## Members of a mostly slow cell

Honest members of such cells lacked a few chunks for 400 ms, while other cells were complete. They asked members, whose replies
kept arriving just often enough that the download never counted as idle. A node now hedges as soon as it is far behind other
cells, and asks a peer that has finished. Together with repeating scattered chunks that were passed on but not covered, the mean of
12 hard scenarios fell from 1,350 to 1,280, and three late ones to one. Hedging 192 chunks instead of 64 gained nothing (1,282).
Letting a member's backlog end the entry cell changed none of four throttled scenarios, and was dropped.
