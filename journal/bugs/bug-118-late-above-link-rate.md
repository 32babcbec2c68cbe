# Bug 118: at 103% of the link rate, blocks are late before the backlog requires it

**Open. Found by** a language model that restored `hosts/97/load-520-ms`, which had been deleted while it failed ([bug 78](bug-078-weakened-tests.md)). Figures are simulated.

**How it showed.** With 60 MiB every 520 ms on 1 Gbit/s, 13 of 24 blocks are late, the worst at 2,114 ms. All arrive. One copy takes 537 ms, so the backlog need grow by only 17 ms a block,
and the checker holds every block to the deadline. The delay grows by about 50. This is nearly four times the chain's rate.

**Cause.** In a trace of eight blocks, the producer sent each in 537 ms, and repeated next to nothing until the last. A receiver took 564 ms for each copy, with its downlink idle for 58 ms of 7 s and 0.6% duplicates.
Unlike the producer, it carries one copy in each direction, so each direction also carries the other's acknowledgements, and about 3,000 control frames a second. The shares of these were not measured.

**Not fixed.** No change was tried: the swarm would have to use nearly all of both directions of every link.

**Test.** The scenario is an expected failure in `.ci/late-scenarios`.
