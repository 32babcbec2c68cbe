# Limits that went with the first core's tests

The simulated tests of `d7c1c22` were named for cells and stripe trees, and many had a limit below the deadline. Their successors keep the seed,
the workload and the check of 1,500 ms. A review counted 23 limits that they did not keep, and which were the only guard on those margins.
It ran some of them against the swarm, near `490621f`. Times are in ms, and a bold figure misses the old limit.

| Old test | Limit dropped | The swarm, if run |
|---|---|---|
| meshes `trees_route_around_{paused,withholding,trickling}_nodes` | block 1 within 1,120 | **1,141; 1,123; 1,358** |
| meshes `stall_detection_and_shortcuts_…` | 1,270 | not run |
| cells `entry_moves_away_…` (two) | 1,200 | not run |
| cells `inactive_members_lose_their_turns` | 1,000; download 1.03 | not run |
| cells `slow_links_cause_no_repair` | download 1.01 | **1.056**, above the target of 1.05 |
| cells `region_of_four_nodes_…` | 850 | restored |
| cells `random_peers_replace_…`, `…two_hostile_regions`, `distant_cells_…`, `…just_restarted…`, `…just_returned…` | 1,100; 1,150; 1,020; 1,100; 1,100 | not run |
| sentries `producer_in_a_small_cell_…` | 900 | **937** |
| sentries `overloaded_cell_…`, `members_of_a_useless_cell_…` | 1,350; 1,200 | not run |
| deadline `node_on_a_slow_link_fetches_the_tip_first` | deleted | restored |
| four more tests of sentries | 800; 1.2; 1.02; 800 | **854**; not reached; not reached; **850** |
