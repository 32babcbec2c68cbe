# Bug 513: a crash during `PUT /v1/chain` leaves a part of it (open)

**Found by** a language model, reviewing its own fix of [bug 327](bug-327-view-applies-in-part.md).

**Symptom.** After a crash before the reply, the finality is between the old and the new one, or later headers of the call are absent. A repeat of the call completes it.

**Cause.** Finality rises by 1,024 headers in each commit, and a long list of headers has several commits, so that neither delays a live block. By reading, a commit can also fall between the first step's headers and its view.

**Fix.** None yet. Untried: store the target finality with the first step, and resume at the start.

**Test.** The expected failure `view_applies_wholly_or_not_at_all_across_a_crash` in `crates/relay/tests/node/headers.rs` shows the finality. The headers have no test.
