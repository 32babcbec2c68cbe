# Bug 138: A new advertised address was ignored after a move with an empty disk

**Found by** a language model testing the fix of bug 71 on real processes.

**How it showed.** Version 2 had changed a node's address. The node then moved, with an empty disk, version 1 as its `roster_file` and a new
`advertised_address`. All peers kept dialing the address of version 2.

**Cause.** The setting was bound to the node's roster entries at its start, so version 2 counted as later than the setting.

**Fix.** A new setting also overrides the rosters that arrive until a member has confirmed the node's latest one, as defined for bug 136. That state survives a restart.

**Cost.** One more optional field in the stored rosters. After a disk loss, a setting that a roster had overridden applies again.

**Test.** `new_advertised_address_overrides_a_roster_that_the_node_has_yet_to_download` in `crates/roster-exchange/tests/exchange/addresses.rs`.
