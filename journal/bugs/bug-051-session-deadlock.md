# Bug 51: `Session` deadlocked in a `select!` loop

Found by a language model testing the clients.

**Symptom.** After a restart of the relay, `post_headers` never returned if the same task also polled `follow_events`.

**Cause.** The stream held the lock for resending across requests. While the other branch waited for that lock, nothing polled its holder.

**Fix.** A call records its update in memory, and a spawned task sends what the relay lacks. Only such tasks take the locks. Taking a lock
in the caller and then spawning would not do: the lock is fair, so it is also granted to a waiter that nobody polls. Because the update is
recorded first, a cancelled call is delivered later too.

**Cost.** Each update makes one more request, to `/healthz` (see bug 55).

**Tests.** `suspended_stream_or_call_blocks_no_other_call` and `delivers_a_cancelled_update_after_a_restart` in
`crates/relay/tests/node/session_faults.rs`.
