# Journal

One entry per design decision, with its options and measurements. An entry describes the code of its date, and keeps the file names and
figures of that time. [The manual](../README.md#documentation) describes the present.

Commit `b14ba7e` replaced the dissemination core of release `d7c1c22`. Cells, duties, standby cells, subscriptions and stripe trees are gone.

## Decisions that stand

| Entry | Decision |
|---|---|
| [swarm](swarm.md) | The producer scatters, receivers push once, and one scheduler pulls the rest |
| [bounded-producer](bounded-producer.md) | At most 48 recipients for each witness, standby peers, dials after a mass failure, and a second push |
| [influence-of-peers](influence-of-peers.md) | Only chosen peers count, a quorum of recipients has chunks repeated, and a trickle is no progress |
| [scatter-recovery](scatter-recovery.md) | Silent recipients cause a dial before their timeouts; a starved producer's floor; the rate beside a slow majority |
| [followers](followers.md) | A follower group is a roster whose gateways observe the validators and scatter what they pull |
| [late-blocks](late-blocks.md) | The causes of late blocks, and each rule switched off alone |
| [push-and-parity](push-and-parity.md) | A push reaches a few peers in each region, and the origin repeats lost chunks instead of sending parity |
| [ten-gigabit](ten-gigabit.md) | Why faster links made blocks slower, and which durations have a floor |
| [chain-feed](chain-feed.md) | A sentry requests the chain view from its trusted private peers |
| [mesh-push](mesh-push.md) | Dissemination without a roster |
| [mesh-priorities](mesh-priorities.md) | The order and the rate of replies in a mesh |
| [mesh-and-sentry-tails](mesh-and-sentry-tails.md) | Regular probes, first copies first, and sentries that delegate their pushes |
| [backlog-beside-live-blocks](backlog-beside-live-blocks.md) | Four limits on a restarted node's catch-up, and their first removal; the scenarios that stay late |
| [mesh-margin](mesh-margin.md) | Where a mesh's time goes; early pushes, slow start after a restart, and catch-up that yields to live blocks |
| [cubic-until-loss](cubic-until-loss.md) | CUBIC on short paths until the first loss gained nothing on one machine; [socket-policy](socket-policy.md) adopted it later |
| [socket-policy](socket-policy.md) | One rule selects each connection's congestion control and buffers from its round trip, loss and load |
| [rate-controller](rate-controller.md) | The rate of each direction follows the delivery rate; four designs and their numbers |
| [overload](overload.md) | Priorities and backpressure above capacity |
| [incomplete-witnesses](incomplete-witnesses.md) | A search for a missing witness adds no neighbors, and a withdrawal is repeated |
| [priority-key](priority-key.md) | One key orders the link, the slots and memory |
| [memory-budget](memory-budget.md) | The relay measures its heap, and witnesses get the rest |
| [starved-nodes](starved-nodes.md) | A node that lacks CPU time and lags declines pushes, and its peers offer less |
| [fewer-offers](fewer-offers.md) | Half as many offers in the middle of a download; a starved node stays starved, and asks near peers |
| [rounds](rounds.md) | Rounds of the event loop are long only in the middle of a download or scatter |
| [host-queues](host-queues.md) | A wait for a core is not charged to peers; long turns for nodes that lag; the steady state from the first block |
| [transfer-units](transfer-units.md) | No larger chunks; paced offers, batched requests, and a backlog that fits the memory cache |
| [hand-over](hand-over.md) | Reads through shared buffers; HTTP is near a bare socket; memory returns to the cache's size |
| [history](history.md) | A range is a window of ordinary downloads, found through bitmaps; the roster marks archives |
| [durable-updates](durable-updates.md) | A post of headers waits for its commit, and a start completes an interrupted view |
| [archive-survey](archive-survey.md) | An archive asks its peers for the commitments of final heights, and keeps old turns outside its view |
| [clients](clients.md) | The Go and Python sessions merge at once and retry by themselves; one suite for three clients |
| [access-and-keys](access-and-keys.md) | A reader has its own limits and no side effect; a key file is plain, encrypted or a pointer to Web3Signer |
| [embedding](embedding.md) | The handle sends closures to the relay's own thread, and a panic stops a group of threads without a hook |
| [io-threads](io-threads.md) | Reads and writes are jobs that move to other threads under load; the own TLS record layer stays |
| [busy-hosts](busy-hosts.md) | The queue at each peer and the size of requests follow the request window |
| [doctor](doctor.md) | A host is checked through query sessions, and its link with padding between blocks |
| [network-report](network-report.md) | Members are asked on short connections outside the core, and every figure is an order statistic |
| [wire-protocol-3](wire-protocol-3.md) | Permanent base frames, and extensions per connection |
| [commitment](commitment.md) | A BLAKE3 root, with chunks that verify alone |
| [commitment-store](commitment-store.md) | Readiness by majority, catch-up by digests, no guess of the tip or of finality |
| [one-witness-per-block](one-witness-per-block.md) | The rules against a second signature or witness, their limit, the rejected write quorum; header roots and stored headers |
| [chain-view](chain-view.md) | One view with an epoch and one merge function, and a rollback in a running relay |
| [catch-up-by-segment](catch-up-by-segment.md) | Requests name their turns, only a full page earns more time, and votes are summed |
| [dropped-limits](dropped-limits.md) | The margins that the first core's tests guarded, and today's tests do not |
| [peers](peers.md), [handshake-admission](handshake-admission.md) | Connection slots, dial backoff and byte budgets |
| [broken-connections](broken-connections.md) | The kernel's progress decides when a connection is replaced; small segments; clones |
| [fetches-for-members](fetches-for-members.md) | A roster member dials the holders of an old witness, and other members fetch only what it cannot reach |
| [mass-restarts](mass-restarts.md) | A start costs the same in any roster, and a node that lacks a core adds no connections |
| [roster-distribution](roster-distribution.md) | Signed rosters and addresses; observers |
| [bans](bans.md) | A banned peer is one that is down; finality ends a removed node's admission; a roster is edited as a draft |
| [forgotten-tests](forgotten-tests.md) | Three test files that were not compiled, and the faults that they found |
| [signer](signer.md) | One owner of the signing record; secp256k1 without a new layout |
| [client-session](client-session.md) | A client keeps one view with an epoch, and names the relay process in each request |
| [signing-record](signing-record.md) | A key without its record signs nothing; import and export replace the search |
| [disk-reserve](disk-reserve.md) | Disk space is a cap, one preallocated reserve, and eviction after a failed write |
| [durability](durability.md), [disks](disks.md) | Nothing confirmed is lost; each node stores a share of the witnesses |
| [hosts-as-they-are](hosts-as-they-are.md) | Logs, name resolution, signals and clocks |
| [corpus](corpus.md) | Generated scenarios replace tuning on named ones |
| [checker](checker.md), [sweep](sweep.md), [testnet](testnet.md), [fuzzing](fuzzing.md) | How the promises and the parsers are tested |
| [crates-and-ci](crates-and-ci.md) | The daemon's crates reach the core through one trait each; where the time of CI goes |
| [source-size](source-size.md) | The lines of the product by feature; the target of 39,000 was missed, and not through copies or dead code |
| [host-series](host-series.md), [peer-benchmarks](peer-benchmarks.md) | How runs on hosts, and other systems, are measured |
| [hosts-401](hosts-401.md) | What makes blocks late on many real hosts: a producer with 400 recipients, and starved receivers |
| [backpressure](backpressure.md) | What a producer does with a backlog, and why nodes evicted unread witnesses |
| [hosts-97](hosts-97.md) | Whether the bounded scatter, the rate controller and the rounds hold on real hosts |
| [hosts-401-bounded](hosts-401-bounded.md) | Whether the bounded scatter holds on 401 hosts, and in a network that has run for a while |
| [hosts-500](hosts-500.md), [hosts-500-second](hosts-500-second.md) | The main job on 500 hosts: where the time goes, and why blocks are still late |
| [hosts-sockets](hosts-sockets.md) | Where a starved producer's bytes wait, and what delays a private node |
| [where-the-time-goes](where-the-time-goes.md) | The time of the main job by phase and by wait, and how the waits are measured |
| [cpu-terms](cpu-terms.md), [cpu-roofline](cpu-roofline.md), [small-calls](small-calls.md), [host-model](host-model.md) | Where a relay's CPU time goes, and how well the simulator predicts hosts |
| [steal-time](steal-time.md) | The simulator's busy hosts: their calibration, the baseline on the large targets, and its speed |
| [operator-trial](operator-trial.md) | Roster changes, a failover and a rolling upgrade, from the manual alone |
| [witness-deletions](witness-deletions.md) | One function decides each deletion, and an archive keeps a reserve instead of evicting |
| [session-guarantees](session-guarantees.md) | The relay names each witness and orders a session's requests |
| [connection-binding](connection-binding.md) | A dialer checks first, and a listener requires its own dial hint |
| [flood-cap](flood-cap.md) | One ledger for each identity, and why padding is still outside it |
| [catch-up-votes](catch-up-votes.md) | Only chosen peers vote in catch-up, at a bounded cost |
| [silent-holders](silent-holders.md) | What narrows a second signature or witness while the holders are silent |
| [tip-detection](tip-detection.md) | The limits on future heights apply only at the chain's tip |
| [policer-probe](policer-probe.md) | Each upload must confirm a policer's rate |

## Partly superseded

| Entry | Stands | Superseded |
|---|---|---|
| [blame](blame.md) | Blame only what no honest node sends | Budgets, by [peers](peers.md); the tip, by [commitment-store](commitment-store.md) |
| [early-announcements](early-announcements.md) | Check the schedule, and hold without a timeout | Priority by the tip, by [commitment-store](commitment-store.md) |
| [storage](storage.md) | The record store and the body files | Recovery and retention, by [durability](durability.md) and [disks](disks.md) |
| [transport](transport.md) | TLS over TCP, one event loop, BBR on long paths | Limits on handshakes, by [handshake-admission](handshake-admission.md) |
| [daemon-cpu](daemon-cpu.md), [scaling](scaling.md) | Buffer reuse, the publish path, the methods | The figures |
| [simulator](simulator.md) | The network model and determinism | The host model, by [corpus](corpus.md) |
| [operations](operations.md) | The client's session, alerts, file encodings, the package | The priority of catch-up, by [overload](overload.md) |

## Superseded

These mechanisms were removed. The faults that they answered still apply.

| Entries | Successor |
|---|---|
| [cells](cells.md), [entry](entry.md), [gaps](gaps.md), [remnants](remnants.md), [sentries](sentries.md), [useless-peers](useless-peers.md), [adversaries](adversaries.md), [deadline](deadline.md) | [swarm](swarm.md) |
| [fixed-meshes](fixed-meshes.md) | [mesh-push](mesh-push.md) |
| [floods](floods.md) | [peers](peers.md), [commitment-store](commitment-store.md) |
| [evicted-bodies](evicted-bodies.md) | [disks](disks.md) |

## Reviews and trials

All were run by language models. These cover the code up to `d7c1c22`: [review](review.md), [style-review](style-review.md),
[final-check](final-check.md), [new-user-trial](new-user-trial.md).
[independent-check](independent-check.md) covers the present core, and [independent-check-0.5](independent-check-0.5.md) the features of 0.5.0.
[independent-check-0.5-final](independent-check-0.5-final.md) repeats that on the final code, with small file systems, and reviews the replaced tests.
[release-checks-0.5](release-checks-0.5.md) has the sweep, the power losses and the upgrade.
[known-issues-retry](known-issues-retry.md) maps each known issue of that release to its test and its latest result.

[open-failures](open-failures.md) lists what the core failed at `9b6254a`, and [figures-0.3.0](figures-0.3.0.md) has that release's measurements.

## Bugs

[bugs/](bugs/README.md) has one entry per bug, with its cause, test and cost.
