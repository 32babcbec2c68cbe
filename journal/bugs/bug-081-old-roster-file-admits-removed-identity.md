# Bug 81: After a lost data directory, an old roster file admitted a removed identity

**Found by** a language model testing the operator's tools, after another had suspected it from the code.

**How it showed.** A node with version 1 as its `roster_file` lost its disk and got version 4 from its validator. It then served an identity that version 2 had removed.

**Cause.** The newest older roster that a node knew became its previous one, however many versions lay between.

**Fix.** A previous roster is certain if its version directly precedes the active one's and it cannot have been cancelled. Any other ends when most of the connected
members with the active roster lack it, and at least two do (`check_previous_roster` in `crates/roster-exchange/src/exchange.rs`). Peers can thereby end an
admission, and never grant one. An expired version is never admitted again. A file that is older than the only stored roster, as after an upgrade from the first
release, would be the same at all nodes, so it never becomes an uncertain previous roster.

Requiring consecutive versions was rejected unbuilt: operators may number rosters by date, and their removed nodes would lose the promised period.

**Cost.** The identity stays admitted until two members have connected. Bug 158 limits the votes of nodes that have just joined.

**Tests.** `crates/roster-exchange/tests/exchange/previous_roster.rs`, and `old_roster_file_is_not_the_previous_roster_of_an_upgraded_store` in
`crates/peers/tests/rules/roster_history.rs`.
