# Bug 311: a long view delays a live header

**Found by** a language model that wrote none of the code, testing the changes to storage and archives.

**Symptom.** A post of a header waited 2 to 2.7 s behind a `PUT /v1/chain` with 100,000 headers. No release had this.

**Cause.** The fix of [bug 327](bug-327-view-applies-in-part.md) held a lock across all batches, so that the view's headers could not replace those of a later call.

**Fix.** The view's remaining headers wait in a map by height. A later call first applies those at its own heights, and waits for no others.
Skipping the overtaken headers would have lost their roots, and waiting only at equal heights would still have delayed the chain's tip.

**Cost.** The map has a second copy of those headers until they apply.

**Test.** `post_neither_waits_for_the_headers_of_a_view_nor_is_replaced_by_them` in `crates/relay/tests/node/chain_view.rs`.
