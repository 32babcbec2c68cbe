# Bug 151: nodes throttled to 100 Mbit/s miss the bound for slow links

**Open. Found by** a language model that ran the scenarios of `d7c1c22` ([bug 78](bug-078-weakened-tests.md)).

**How it showed.** In the simulator, 300 of 1,000 nodes fall to 100 Mbit/s while 60 MiB come every 2 s. Two of them read the next block after 12,345 and 12,488 ms,
where the checker's bound is 11,469. The other 699 receivers take at most 1,068, and no other rule is broken.

**Cause.** Not traced, and no fix was tried. One run takes 17 minutes of CPU time. A variant in [bug 77](bug-077-mixed-rates-and-adversaries.md) missed the same bound by 2%.

**Test.** `load/throttled-third` is an expected failure of `missed_bound` in `.ci/late-scenarios`. It is marginal: it passed at `c4da847` and failed again at `d15ed73`,
with no change aimed at it.
