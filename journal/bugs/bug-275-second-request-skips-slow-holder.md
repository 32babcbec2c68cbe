# Bug 275: a slow holder was skipped when it needed a second request

**Found by** a language model testing the fix of [bug 247](bug-247-repeat-timeout-skips-holder.md) on real processes.

**Symptom.** The only holder of a wiped node's choice had a failover at that height, and replied in 0.6 s. The node delivered the second witness after 1.03 s if its validator sent two
turns 0.1 s apart, or posted a header in the sixth turn at once.

**Cause.** A timely reply that could not cover the height extended no wait. Either the turn had arrived after the request, or the request had not named it. The second case counted as progress
only if the reply covered something else, and if no live height was waiting.

**Fix.** A reply extends the wait by 1 s if it ends a pass during which unheard heights were invalidated, or is the first to report a height of an unnamed turn. A live height prevents that only
if the peer could have covered it. A request names the turns of the live heights first, so that a peer has that excuse once.

**Cost.** A hostile peer gains 1 s for each such request, within the 10 s of [bug 43](bug-043-far-publish-blocks-later-turns.md).

**Tests.** The two `slow_holder_is_awaited_if_` tests in `crates/commitment-store/tests/rules/other_schedules.rs`.
