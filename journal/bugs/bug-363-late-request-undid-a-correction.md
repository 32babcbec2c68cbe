# Bug 363: an abandoned request undid its correction

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** After 3.5 s of packet loss, a withdrawn `invalid` verdict blamed the producer again, and a replaced header made every read fail with `header_mismatch`.

**Cause.** The kernel retransmits from a closed socket, a proxy may hold a request, and requests had no order. A resumed range also posted its headers again.

**Fix.** Each of a session's two queues numbers its requests in `Request-Sequence`, and the relay compares the number at each poll of the handler. A range's headers go
through that queue, and its request has `post_headers=false`. Sockets are reset when they close, which also covers a validator that restarts.

**Cost.** The relay keeps up to 4,096 numbers. A range sends its headers twice.

**Test.** `test_late_request_does_not_undo_a_correction` and `test_resumed_range_keeps_the_header_of_a_failover` in `tests/test_conformance.py`, and
`test_overtaken_request_changes_nothing` in `tests/test_openapi.py`.
