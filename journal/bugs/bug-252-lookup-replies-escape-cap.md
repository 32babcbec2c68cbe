# Bug 252: awaited lookup replies escaped the flood cap

**Found by** a language model testing faulty peers on real processes.

**Symptom.** A mesh peer caused 40 lookups a second, and answered each with 370 invalid announcements. The relay read 2.5 MiB/s, and charged nothing.

**Cause.** Every awaited reply was useful, whatever it contained.

**Fix.** An awaited reply is free only with at most two announcements, which the node has verified, and no proof. Any other uses spare credit, and then counts as useless.

**Cost.** Like a requested chunk, a valid reply stays free: up to 450 bytes for each of at most 63 lookups a second.

**Test.** `awaited_reply_is_free_only_with_few_valid_announcements` in `crates/commitment-store/tests/rules/lookup_floods.rs`.
