# Peers: admission, dialing and budgets

## Problem

In `d7c1c22` one `Account` with 11 token buckets was charged from nine files, and black-box runs found five faults in
the rules around it. Each is one instance of a kind.

| Fault | Kind |
|---|---|
| 200 faulty nodes held all 128 unplanned inbound slots, and no node got the block | a shared pool that a few peers can exhaust |
| A restart admitted a removed node again, or lost the active roster while another was pending | state that differs after a restart |
| An edited `roster_file` was adopted under its old version | the same |
| 182 connects a second while the roster was unreachable | retries without a total bound |
| A healed link was unread for 8 to 62 s | an honest peer runs out of a budget |

The rules now live in `crates/peers`, which knows no topology and no ranking (`547f107`).

## Connection slots

| Option | Outcome |
|---|---|
| Keep 128 slots, and evict at random | Rejected unbuilt: 200 faulty nodes that redial would evict the producer's connection within seconds, and a node of a tiny region needs about 250 |
| Reserve slots for scheduled producers | Rejected unbuilt: a private producer's sentry is not always named in the roster, and admission would depend on the schedule |
| One connection per admitted identity, and no cap below 1,024 | Kept. Up to that roster size nothing is shared. Above it a new connection is never refused: it evicts, of eight random inbound ones that are no targets, the one whose last useful chunk is oldest |

## Rosters across restarts

The release stored the latest roster and rebuilt the list from it and the file. Now the list itself is stored, with the
height that it has reached, and the file is only one more input to the same insertion rule. Looking for the rest of the kind found:

- With two pending rosters the release dropped the first, which never took effect. All are kept, up to eight.
- The witness limit came from the latest roster, even a pending one. It now depends on the height.
- Versions 3 and 2 arriving in that order left version 1 admitted as the previous roster.

A node without headers needs some height. The highest witness lets any signer start a pending roster early. It takes the
*lowest* new witness of each 10 s instead, only while its validator has reported nothing for 5 minutes, and one estimate
starts only one roster. My first version lacked the last two conditions: during a stall of the chain, one signer could have
moved the stored height of every node to 10,000, after which every later roster would have applied at once.

## Dialing

Exponential backoff per target cannot meet both needs: 55 targets below 20 dials a second need a delay of 3 s, and a node
that returns is due after 2 s. The delay per target therefore stays at most 400 ms, and retries share one budget of 8 a
second. With 55 dead targets some dial still leaves every 125 ms. The first that succeeds earns 64 retries, so all follow in the next tick.

Two exemptions are needed. A first dial costs nothing, or 80 dead nodes would slow a producer's 400 dials to 8 a second;
the failure is remembered per identity, so a strategy that keeps replacing targets cannot turn retries into first dials.
Configured peers cost nothing either, or 16 dead names would delay a healthy one by 2 s.

| In virtual time | Result |
|---|---|
| 55 unreachable targets | at most 10 dials/s; all connected 750 ms after they return |
| Each unreachable target is replaced, among 800 | below 20 dials/s |

A silent target is dialed after 2 s, beside its old connection. That silence doubles only if the replacing dial took less
than a second: then the path worked, and congestion caused the silence. A dial that lost its first SYN shows a real partition.
[Broken connections](broken-connections.md) has replaced that rule.

## Budgets

Four buckets replace eleven. Their bursts and a minute of their rates sum to 15.75 MiB, and the rates to 64 KiB/s.

| Bucket | Burst, rate | At zero |
|---|---|---|
| Control | 512 KiB, 24 KiB/s | the excess is useless |
| Useless | 1.5 MiB, 16 KiB/s | reads pause |
| Wasted | 10 MiB, 24 KiB/s, and half of the useful chunk bytes up to 8 MiB | no new credit |
| Invalid | 1 MiB, 8 KiB/s; these bytes also count in one of the two above | a ban |

The healed link was paused because late chunks were useless bytes. They are now wasted bytes, which cannot pause. Credit is
80% of that balance, not all of it: otherwise one bad block could leave its producer without credit for a single chunk
for 2.7 s, which is its next block.

That was not enough. Pushes come on top of requests, and a peer that must fill the whole downlink has no limit on open requests.
So a healed link delivered about 20 MB late, the budget went into debt, and earning needed a useful chunk, which needed credit:
a node got nothing from its only source for minutes. The options:

- Fit all credit into the budget. A single source on a long path needs more than 8 MiB in flight. Not measured.
- Forgive the debt. One chunk of credit still takes 3.3 s, and a peer could repeat the excess each time.
- Probe credit (chosen): one chunk, from 100 ms after the last wasted one, twice and then every 8 s. Each useful chunk adds 0.4
  chunks of credit, so the window needs about 15 round trips to recover. While the budget is exhausted, every request counts against the credit.

`hosts/97/mesh-faults` and `roster-faults` have the same times as before. Still open, by reading: before the budget is exhausted, the unlimited
requests let one backlog exceed P5's 16 MiB. It is repaid before the limit is lifted again.

Padding was outside these buckets, and each reconnect could repeat it. It has its own budget per identity (24 MiB, then
4 KiB/s, refilled by useful chunks); at zero, new connections do not negotiate the extension (`b6d8e46`).

## Bursts that add up

In `attacks/mixed-floods` the late nodes were former producers, which have about 430 connections. Fifty request flooders each stayed within
their budgets, but their bursts of 2 MiB added up to 100 MiB, and the rejects to as much again. For two seconds the node read about 1,400 such
requests and 40 chunks in each 100 ms. The first guess, a cap on the indexes of one request, would not have covered replays or other frames.

`871c71b` has three changes. Simulated, the two attacked blocks, in ms:

| Changes | Blocks |
|---|---|
| None (`f976ee5`) | 2,033, 1,990 |
| Only: observers and peers in bad standing have no vote on the link's rate | 2,031, 1,994 |
| That, and a request with over 64 rejected indexes is useless and no control frame | 1,899, 1,509 |
| The votes, and useless bytes beyond 256 KiB of one identity draw on a shared budget | 1,222, 995 |
| That budget and the requests, without the votes | 1,030, 999 |
| All three | 1,000, 984 |

A plain shared budget was rejected unbuilt: flooders would empty it, and pause an honest peer for one late frame. With a reserved part, a peer
is paused only after 256 KiB of its own, and at most until it is back within that. Four flooders are needed to empty the shared burst.

On a seed that was not tuned on, 200 neighbors of the producer flood in one way, and the worst block takes: requests 1,379, replays 1,258, invalid
frames 1,140. The reserved parts and the control bursts still add up, to 150 MiB for 200 flooders.

The node also completed 300 handshakes a second with banned flooders. The simulator has no handshake limits. The relay allows one
a second for each known peer after a burst of seven, and more only from its limits for each source and in total.
