# Bug 453: reconnects repeated roster pages for free

**Found by** a language model that wrote none of the code, reading it while testing faulty peers.

**Symptom.** In a test, the pages before a disconnect were not charged. The new connection was asked again at once.

**Cause.** Pages count as useful on arrival. Only a timeout charged them afterwards, and the retry time belonged to the connection.

**Fix.** Every download that yields no roster is charged as wasted to the identity: after a timeout, a disconnect, an interruption, a withdrawn offer, a false page, or `TooManyPending`. The retry time belongs to the identity too.

**Cost.** An honest peer's interrupted download uses up to one roster's length of its 10 MiB.

**Test.** `pages_before_a_reconnect_are_charged` in `crates/roster-exchange/tests/exchange/failed_downloads.rs`.
