# Bug 346: offers of observers hide the chunks that a recipient drops

**Found by** a language model that wrote none of the code, testing faulty peers on real processes.

**Symptom.** One of five recipients dropped its chunks, and 16 observers offered almost every chunk. No honest node had the block after 10 s.

**Cause.** The holder counts that decide which chunks are repeated included observers and unsolicited peers.

**Fix.** As for [bug 345](bug-345-unchosen-peers-hold-producer-back.md): they include only recipients.

**Cost.** None measured.

**Test.** `offers_of_observers_do_not_hide_the_chunks_that_a_recipient_drops` in `crates/protocol/tests/rules/false_claims.rs`.
