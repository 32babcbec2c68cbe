# Bug 119: nodes push chunks to a peer that floods them

**Found by** a language model that restored the flood tests of `d7c1c22` ([bug 78](bug-078-weakened-tests.md)).

**How it showed.** With ten nodes in virtual time, a peer that had replayed announcements for 5 s was still given 2.7 MiB of the next 20 MiB witness.
Every node had paused its reads from that peer, so it could pass nothing on, and the producer had to repeat its share. The block took 279 ms, against 229 with that node
crashed. In a mesh of four it took 241 against 208.

**Cause.** Only replies were ordered by a peer's standing. The origin's scatter and its plan for a fixed mesh ignored it. Pushes put such a peer last, which excludes nobody
from a group whose members all get the chunk.

**Fix.** A peer in bad standing gets no pushes. An origin gives it first copies only if no responsive peer in good standing can take them, so a witness still leaves a producer whose only peer is in bad standing.
A first attempt changed the scatter alone, and the test then found the other two paths.

**Cost.** A peer must request every chunk for 5 s after a flood, and for 30 s after an offense.

**Tests.** The three `*_does_not_delay_the_honest_nodes` in `crates/protocol/tests/rules/floods.rs`.
