# Bug 69: A signed roster did not reach every node

**Found by** language models testing the operator's procedures and clients' histories.

**How it showed.** A node stayed on the old roster if it already listed a new authority, or if all its neighbors had an unsigned copy of the new roster.
A roster that was applied at a removed node, which it listed again, reached nobody.

**Cause.** A forwarder kept only the signatures of its own authorities. A node looked only at offers of versions that it lacked. Offers of observers were ignored.

**Fix.** A node keeps every valid signature, up to 32, with those of its own authorities first. It adds the signatures of any offer of a roster that it
has, provided that together they meet its threshold. It downloads from an observer while no other peer has an offer; a member's offer ends that download.

A faulty member can now add signatures of keys of its own. They displace none of a node's authorities, statuses are paced, and a change of signatures
alone no longer makes a node choose its neighbors again. While the authorities change, such signatures can take the room of the new key's at nodes that do not list it yet.

**Cost.** `roster show` can list signatures of keys that are no authorities. At most one more offer is verified every 50 ms.

**Tests.** `crates/roster-exchange/tests/exchange/signatures.rs`.
