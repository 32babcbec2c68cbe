# Bug 250: forged announcements made every later restart slow

**Found by** a language model testing faulty peers on real processes.

**Symptom.** A peer sent 1,000 forged announcements across a schedule of 2,000 turns, and left. Relays that restarted later were unready for 25 to 51 s.

**Cause.** Honest peers reported all of those heights. A starting node named 32 turns in each pass, and waited up to 1 s between passes.

**Fix.** That of [bug 237](bug-237-hostile-pages-prolong-catch-up.md) for many turns: such a pass is followed by the next one at once. The same relays are ready when they are first checked, after 2.1 s.

With over 64 gaps in its schedule, a node never became ready (in virtual time). The heights of a page then had too many ranges to count, and no request named a gap. Now the
lowest range of such a page counts, and a named turn includes the gaps beside it.

**Cost.** After such a burst, a start still takes one round trip for every 32 open turns.

**Test.** `peer_with_a_former_producer_in_300_turns_is_awaited_in_the_highest` in `crates/commitment-store/tests/rules/other_schedules.rs` needs those passes, and
`forged_announcements_in_many_turns_do_not_delay_a_restart` there measures them.
