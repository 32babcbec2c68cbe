# The known issues of 0.5.0, retried

A language model ran each row of the [known issues](../docs/known-issues.md) again on the redesigned code. All results are simulated, or from rule tests in virtual time. Nothing was repeated on several hosts.

## Tests and results

Each test is an expected failure: it asserts the promised behavior. A scenario file is one in `.ci/late-scenarios`. Times are ms unless they have a unit.

| Issue | Test | Result |
|---|---|---|
| 237, a second witness | `lost_choice_above_the_start_height_is_recovered_from_a_holder_of_each_release`, `lost_signature_is_recovered_from_a_holder_of_each_release` | Only with a holder of an earlier release |
| 248 | `false_finality_of_one_peer_does_not_keep_a_restored_network_from_signing` | Occurs |
| 263 | `network_starts_at_once_without_a_private_node` | 3 s |
| 277 | `forged_announcements_in_30_gaps_delay_no_turn_beside_an_earlier_release` | Ready at once; the last turn after 5,650 |
| 43, a failover | The two `false_report_delays_a_failover_` tests | 1,100 |
| 43, readiness | `false_fence_delays_readiness_by_at_most_two_timeouts` | 9,900 for 1,280 turns; 36,900 without `segment` |
| 259 | `peer_that_replays_a_longer_history_delays_readiness_by_at_most_the_paging_timeout` | 14 s for 4,000 blocks; without `segment`, 28 s for 2,000 |
| 237, readiness | `full_pages_of_a_hostile_producer_do_not_delay_readiness` | Over 40 s |
| 237, missed blocks | `peer_with_truncated_pages_delays_the_missed_blocks_by_at_most_one_timeout` | 27,600 for 20 blocks |
| 247 | `paused_honest_peer_delays_a_failback_by_the_longest_round_trip` | 1,100 |
| The producer's peers trickle | `block_meets_the_deadline_if_the_producers_peers_trickle_its_last_chunks` | 1,620. With 1,000 nodes and five seeds: 1,362, 1,371, 1,385, 1,449 and 1,644 |
| A receiver's steal time | `receiver_with_much_steal_time_meets_the_deadline` | At 70%, 3 of 12 blocks are late, up to 1,641; at 55%, one |
| A producer's steal time | `producer_with_much_steal_time_meets_the_deadline` | At 70%, 4 of 12, up to 2,603; at 55%, none |
| A producer that has just restarted | `slow_producer_that_fetches_missed_witnesses_meets_the_deadline` | 1,753 to 1,951 with three seeds, against 876 to 1,110 without the restart |
| 76, a region that returns | `small_region_that_was_cut_off_meets_the_deadline_with_a_block_every_second` | Five of six seeds are late, up to 1,700. Corpus case 960004: 1,657 |
| 76, meshes and sentries | `mesh/packet-loss`; `ring_of_long_paths_meets_the_deadline_while_one_node_is_paused`, `private_nodes_meet_the_deadline_after_the_busiest_sentries_crash`, `sentries_meet_the_deadline_with_each_core_count` | 1,507; 1,567, 1,652, 1,622. Sweep seed 9201241, with throttled links: 10,201 |
| 76, a former offender | `nodes_behind_a_former_offender_meet_the_deadline` | 6,801 |
| 76, a producer's restart | `failures/producer-restart` | 1,670 |
| 76, a late header | `witness_is_read_directly_after_a_very_late_header` | 457 after the header |
| A gateway behind the producer | `gateway_whose_only_upstream_peer_produces_meets_its_bound` | 2,125 against a bound of 2,000. The original, corpus case 106, passes |
| 242 | `long_lossy_path_meets_the_deadline_with_each_congestion_control`, `ring_of_long_lossy_paths_with_cubic_meets_the_deadline` | 8,859. Sweep seed 9206908: 36 s, and never at one node |
| 222 | `single_chunk_is_on_time_after_a_link_falls_to_half_a_megabit` | 5,901. Its four sweep seeds: up to 8,177 |
| A policer | `first_blocks_behind_a_policer_meet_the_deadline` | 1,623 with 1 of 12 seeds, at a round trip of 227. None of three at 100 or at 160 |
| 77 | `load/uneven-links`, `load/uneven-links-rotations` | 1,558; 1,559 |
| 118 | `hosts/97/load-520-ms` | 1,960 |
| 232 | `burst_of_witnesses_passes_a_small_memory_cache_within_the_deadline` | See below |
| 273 | The two `slow_fetch_for_a_peer_completes_` tests | Both reads time out |
| 291 | The two `_gets_its_pinned_side_although_` tests | Not delivered in 10 s |
| 135 | `old_witness_passes_a_node_that_was_never_given_its_turn` | Occurs |
| 217 | The two `node_takes_the_limit_of_an_expired_roster_` tests that are marked | Occurs |
| 269 | `private_node_takes_a_limit_above_its_memory_cache_from_its_only_honest_sentry` | Occurs |
| 270 | `signature_of_a_new_authority_spreads_although_foreign_ones_fill_all_slots` | Occurs |
| Recipients report a false spread | `new_connections_take_over_if_every_recipient_reports_a_false_spread` | The producer dials no further node |
| 246 | `reads_of_evicted_witnesses_on_busy_hosts_do_not_spread_to_other_nodes`, for one of its causes | 1.8 downloads for each witness |
| A restarted mesh node | `restarted_mesh_node_with_only_distant_peers_meets_the_deadline` | 1,811 |
| 32 | The four marked tests in `tools/simulator/tests/estimates.rs` | 2,104 to 3,658 |
| 278 | `forwarded_flood_of_real_blocks_does_not_delay_a_reader_behind_the_forwarder` | Over 3 s |
| 49 | `padding_counts_toward_the_cap_on_useless_bytes`, `bursts_of_many_flooders_do_not_add_up`, `search_downloads_the_body_only_on_the_path_to_its_holder` | 19.8 MiB; 23.5 MiB from 24 flooders; occurs |
| 50 | `observer_is_admitted_soon_beside_any_number_of_hostile_sources` | Occurs |
| A private node's downlink estimate on 97 hosts | **None.** Its cause is unknown, and it was not reproduced on one machine | Not retried |
| Late blocks on a shared, saturated disk; a wait of 19 s on one saturated core | **None.** Both were found on real processes after this retry, and were not traced | |

The two marked `_while_a_private_peer_is_cut_off` tests have no row: they show the limit of the [fault model](../docs/promises.md#the-fault-model).
The results of the scenario files, the sweep and the random networks precede the change for [backlogs](backlog-beside-live-blocks.md). The tests, except the ring with CUBIC, were run again after it.

**Bug 232.** 120 random networks had 4 to 9 nodes in a line, a ring or with sentries, round trips of 10 to 100, and witnesses of 6 to 12 MiB. With a cache of 1 or 16 MiB, 7 of 80 bursts of six were late, up to 2.5 s.
So were 18 of 40 runs with 30 blocks 100 to 400 apart and one fault, up to 26 s. With the default cache, 1 and 2 of those were late, up to 1.9 s. The networks differ from those of the bug's entry, so this shows no trend.

**The sweep.** Of 1,000 seeds from 9400000, 12 had a late block: 42 of 32,613 blocks. With the default congestion control and no throttle, the worst first violation took 1,896. The checker also reported a refused publish with seed 9400877, wrongly: after a rollback, the producer had returned to a height that its own flood had filled. It now permits that refusal.

## Rows that were deleted

| Issue | Why |
|---|---|
| An equivocated block behind wiped sentries took 1 s longer | Reproduced and fixed: [bug 292](bugs/bug-292-pin-waits-for-next-lookup.md) |
| Small segments outlived their cause | [Fixed](broken-connections.md#large-packets) |
| A relay was once unready for 8 s during a rollback | Not reproduced, so its cause is unknown. The commitment store was ready after 1.1 s in each of 64 variants: a backup or an empty store, three new schedules, one or two peers down. `node_that_loses_its_store_during_a_rollback_is_ready_after_one_timeout` keeps three. Real processes were not tried |
| One late block under several attacks at once (bug 77) | It was never reproduced |

## Why the others stay

| Issues | A fix would have to |
|---|---|
| 43, 237, 247, 248, 259, 263 | Stop waiting for a peer that cannot be told from the only honest holder. That trades a delay for a second witness |
| 291 | Let a sentry serve a second witness |
| 135 | Believe untrusted peers about who was the producer |
| 217, 269 | Keep expired rosters and send them as proof, or let one peer decide how much memory a node reserves. Both need a roster that raises `max_witness_mib` |
| 270 | List the signers in the signed content. Rotating the foreign signatures instead would let one member make every node rewrite its roster without end |
| 232, 273 | Make a live witness wait for memory, or evict a validator's unread one. Both were tried ([232](bugs/bug-232-burst-behind-small-cache.md), [279](bugs/bug-279-slow-fetch-evicts-unread-bodies.md)) |
| 277 | Change the earlier release |
