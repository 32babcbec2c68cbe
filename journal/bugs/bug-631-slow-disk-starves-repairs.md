# Bug 631: a slow disk starved the repair of own witnesses

**Found by** a language model that wrote none of the code, reading it while testing the limits.

**Symptom.** While witnesses arrived faster than the disk wrote them, a standby never fetched a missing own witness again, and never checked its files.

**Cause.** `run_writer` ran repairs and the file check only while no write was due.

**Fix.** After a write, at most once in 5 s, they go first for 100 ms.

**Cost.** A repair that has begun can delay a saturated disk's writes by the time of one body.

**Test.** `backlog_of_writes_does_not_starve_the_repair_of_an_own_body` in `crates/body-store/tests/body_queue.rs`.
