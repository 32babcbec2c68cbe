# Bug 21: Long addresses got honest relays banned and paused

**Found by** a language model testing faulty peers.

**How it showed.** Two roster nodes each signed an address of 40,000 bytes. The relay that got them forwarded both in one frame, and all its
peers banned it. One node that announced 65,000 bytes four times a second made all honest relays pause their reads from each other.

**Cause.** The parsers accept any number of leading zeros in a port, so an address had no length limit. Frames and their rate were limited in items only.

**Fix.** An address has at most 259 bytes, in a roster, in the configuration and in both fields of an announcement. A longer one is ignored
without blame, because the previous release forwards it. Constant assertions in `crates/roster-exchange/src/limits.rs` show that the longest frames fit,
and that the exchange takes at most half of the receiver's control budget.

The other lists that a node builds were checked too:

| Frame | Bound |
|---|---|
| roster status | 31 KB, but its rate had no bound. Changes now share a frame, at 8 KiB/s for each peer |
| roster page, sync request and reply, chain update, request, reject, chunk bitmap | a constant limits the items |
| forecast | the cancelled indexes had no bound, and are now split over frames |

Dropping an oversize frame when it is sent was rejected unbuilt: the sender would go on as if it had been delivered.

**Cost.** A roster or configuration with a longer address is refused.

**Tests.** In `crates/roster-exchange/tests/exchange`: `overlong_addresses_are_neither_applied_nor_forwarded` shows the bug.
`longest_addresses_of_many_nodes_fit_frames_and_budgets` and `foreign_signatures_displace_no_authority_and_exhaust_no_budget` run at the limits.
Every test there checks each frame's length and charges it to the receiver's budgets.
`cancellations_are_split_into_frames_within_the_length_limit` in `crates/transfer/src/forecast/tests.rs` gets a frame of 80,069 bytes without the split.
