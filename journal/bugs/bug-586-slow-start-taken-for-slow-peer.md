# Bug 586: a restarted mesh node takes slow start for slow peers

**Found by** traces of the last node of `hosts/1000/mesh-faults` (simulated).

**Symptom.** A node that had restarted 2.2 s earlier, with only distant peers, took 1.4 to 2.1 s. Its peers waited up to 600 ms for single chunks from it.

**Cause.** It measured service times of 20 to 800 ms for each chunk while the windows were tiny, and sized its requests by them. So the windows had too little data to grow.
For healthy nodes, the cost of a connection in slow start counted only the chunks beyond its estimated window.

**Fix.** A node whose open windows cannot fill its downlink bounds each service time by the window, for the first three deadlines of a connection.
Any other node adds a round trip to the cost of a connection in slow start.

**Cost.** None was measured. In the first case, a new peer that stops in slow start is recognized by its overdue requests, and not by its service time.
The node is faster, but [still late in some runs](../mesh-margin.md#what-is-left).

**Test.** `service_time_follows_the_window_only_in_the_slow_start_of_a_new_connection` in `crates/transfer/src/forecast/tests.rs`.
`restarted_mesh_node_with_only_distant_peers_meets_the_deadline` remains an expected failure.
