# Bug 40: catch-up withheld a held witness, or readiness

**Found by** the sweep (seeds 6009304 and 6009505), and by two language models testing commitments and suspected faults.

**Symptom.** With thousands of unfinalized blocks, a node that had lost its disk delivered a new witness 5 s after its header. A node
whose schedule began at the current turn was not ready for 90 s. A read after a reconnect took 27 s.

| Cause | Fix |
|---|---|
| Heights were confirmed from the top only, so after a reorg the abandoned ones came first | Any range can be confirmed. Requests for the heights around the latest header or announcement alternate with the long pass |
| A node reported no ready height until it had them all, so the second hop waited for the first | A reply lists the heights of each stage |
| A pass downloaded what the schedule or the quota then refused, and paid for it as for repeats | It skips unscheduled heights, and the rest of a turn that the quota refused. Retries leave half of the budget to queries |
| A header's query waited for the end of the pass | Short passes alternate with it |
| Each new turn restarted the round and its timeout | Votes persist, and only the changed heights are requested again |

The last row was a suspicion of a third language model: a schedule that was sent turn by turn delayed readiness by 8 s.

**Rejected.** Not charging refused items: anyone can sign for an unscheduled key, so the cap on useless replies would be gone.

**Cost.** Up to ten more small requests a second to each peer, while a live height is unconfirmed.

**Tests.** `live_block_is_accepted_before_the_heights_above_and_below_it_at_every_hop`,
`commitments_below_the_schedule_do_not_delay_readiness`, `commitments_that_the_quota_refuses_do_not_delay_a_query` and
`schedule_that_arrives_turn_by_turn_does_not_delay_catch_up` in `crates/commitment-store/tests/rules/catch_up_delays.rs`.
