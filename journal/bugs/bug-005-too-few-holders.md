# Bug 5: A witness had 12 holders, where 16 are promised

**Found by** a language model testing storage.

**How it showed.** With 48 relays in six regions of 8, every third height had 12 body files besides the producer's.

**Cause.** The period of the shares (3) came from the whole roster, but each region counted its members from 0. Eight members cover the
remainders 0 and 1 three times and the remainder 2 twice, so all six regions rounded down at the same heights.

Reading the code showed a second cause. A node chose by the roster that was active when the witness completed. Around an `effective_height`
that depends on whether the header came first, so nodes used different rosters for one height.

**Fix.** Each region continues the count of the preceding one (`crates/strategy/src/shares.rs`). Regions with fewer members than the period
stay out of the count, and have one holder of every height. With L nodes in the other regions and k such small ones, a height has at least
floor(L / period) + k holders, which is at least floor(nodes / period), and so at least 16. The roster of the witness's height decides.

Rendezvous hashing would also keep shares across roster changes. It was rejected unbuilt: it moves every share of every existing
network, and the search has to cope with unknown holders anyway.

**Cost.** Shares move in regions after the first. Stored files stay where they are, and the search of bug 6 finds them. While a network runs
both releases, some heights have fewer holders than either release would give them alone.

**Tests.** In `crates/strategy/tests/swarm.rs`: `every_height_has_16_holders_and_one_in_every_region` (206 roster shapes) and
`share_of_a_height_does_not_depend_on_when_its_header_arrives`.
