# Bug 52: A proxy's 502 or 504 was a permanent error

Found by language models testing the clients and following suspected faults.

**Symptom.** Behind nginx, a restart of the relay or a wait of over 60 s ended `Session` calls and both examples. `follow_events` yielded
errors without a pause.

**Cause.** A response without `Relay-Instance` counted as invalid, whatever its status. The Python example parsed every error as JSON.

**Fix.** Such a response with 408, 429, 500 or 502 to 504 is a connection error, and so exit code 3. `Session` waits at most 30 s in one
request. The event stream pauses before every reconnection.

**Cost.** A wait counts in `witness_timeouts_total` every 30 s.

**Tests.** `gateway_error_is_retried` in `crates/relay/tests/node/session_faults.rs`;
`test_example_validator_survives_the_first_failure_of_each_call` in `tests/test_clients.py`.
