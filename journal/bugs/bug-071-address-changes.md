# Bug 71: The last node to move was isolated, and an advertised address overrode a later roster

**Found by** a language model testing the operator's procedures.

**How it showed.** When all five nodes changed their addresses in turn, the last had no peer after its restart. And when a roster listed a third address
for a node, peers kept dialing its old `advertised_address`.

**Cause.** Announcements were not stored, so a restarted node knew only the roster's addresses. A node signed its setting again for each new roster entry.

**Fix.** The announcements are stored with the rosters, and verified again at the start. With them a node stores which roster addresses its
`advertised_address` was set against, and announces it only while its entry has one of those (`crates/roster-exchange/src/addresses.rs`).

**Cost.** Each write repeats the rosters, so after a burst of eight, changes are stored every 10 s. Bug 138 covers a node with an empty disk.

**Tests.** `last_node_to_change_its_address_reconnects` and `later_roster_address_overrides_advertised_address_until_the_setting_changes` in
`crates/roster-exchange/tests/exchange/addresses.rs`.
