# Bug 367: the Rust session dropped pending turns and finality

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** After two views with finality in an outage, `synchronize_state` succeeded, and the relay lacked all earlier turns.

**Cause.** The second view took turns from the first, whose finality was then above its remaining turns. The session refused it, and told nobody. A finality could also be
refused for turns that were still pending, or overtake them.

**Fix.** A part's finality that lies in another part's turns follows as an update of its own. In all three sessions, a finality is sent only after the turns and headers
that preceded it.

**Cost.** None.

**Test.** `test_views_from_an_outage_lose_no_turn` and `test_finality_does_not_overtake_its_turns` in `tests/test_conformance.py`.
