# Bug 57: Events were lost without `gap`

Found by a review, and reproduced by a language model following suspected faults.

**Symptom.** A client that disconnected before its first event resumed at the present.

**Cause.** It had no ID to send.

**Fix.** A new stream starts with an `id` field alone, which the standard defines as setting the last event ID without an event. A new event
type would have broken existing Rust clients. The parser that the Rust client uses does not expose such an ID, so `follow_events` resumes
with an unknown one, and gets `gap`.

**Cost.** `follow_events` can report a gap in which nothing happened.

**Tests.** `event_stream_starts_with_an_id_from_which_it_can_resume` in `crates/relay/tests/node/requests.rs`;
`event_stream_that_goes_silent_before_its_first_event_reports_a_gap` in `crates/relay/tests/node/session_faults.rs`.
