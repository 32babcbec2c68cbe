# Bug 53: `follow_events` hung after a reset of the relay's host

Found by language models testing the clients and the environment.

**Symptom.** No event, `gap` or error came for minutes, and no header was resent.

**Cause.** The host sent neither FIN nor RST, and the client only read, without a timeout.

**Fix.** The stream fails after 30 s without a byte, which is two of the relay's comments. That also works through a proxy. On a direct
connection, the TCP keepalive of bug 86 is faster.

**Cost.** None.

**Test.** `event_stream_that_goes_silent_before_its_first_event_reports_a_gap` in `crates/relay/tests/node/session_faults.rs`.
