# Bug 424: a connection of 40 kbit/s or less never completed a chunk

**Found by** a language model that wrote none of the code, testing the fixes of bugs 410 to 422 on real processes.

**Symptom.** It was replaced about every 3 s, without end. 0.5.0 delivered the chunk in 20 s. The fix of [bug 412](bug-412-forwarded-dials.md) caused it.

**Cause.** A record of 16 KiB in progress counted as a silence. The guess that the new handshake would be as slow was wrong, and each replacement discarded the partial frame.

**Fix.** Each byte of an unfinished record excuses 1 ms of silence. A party on the path can so keep a dead connection for 16 s, once: the record must then be authentic.

**Test.** `record_in_progress_on_a_slow_link_is_no_silence` in `crates/transport/tests/handshakes.rs`.

**Not traced.** On congested links of 1 or 2 Mbit/s with 12 or 24 peers, 0.5.0 too replaced working connections hundreds of times.
