# Bug 37: A repeated publish did not spread

**Found by** a language model testing commitments.

**How it showed.** A primary announced a block and crashed. 17 s later its standby published the same bytes, with success. Waiting validators
had them after 14 s, and others not after 20 s.

**Cause.** A witness became live once, and only within 7.5 s of its first announcement. A relay that had the body in memory ignored the call.

**Fix.** An announcement with a later time of publishing makes a witness live again at a node that has never completed it, that has a reader for it,
or whose private peer sent it. Any peer can claim that time, so such announcements have a rate limit, and the witness goes after all other live ones.
A publish is ignored only while the witness is spreading. The same failover now takes 0.3 s.

A scatter without any peer used to end after a third of the deadline. Peers that connected just afterwards all requested the same chunks from the
origin. Such a scatter now waits for the whole deadline.

**Cost.** A repeated witness that is followed at once by a new one arrives after that one. Nodes of the previous release ignore the second announcement.

**Tests.** `witness_whose_first_upload_failed_is_on_time_after_a_repeated_publish` and `witness_is_scattered_to_peers_that_connect_within_its_deadline`
in `crates/protocol/tests/rules/repeated_publishes.rs`.
