# Spreading rosters and addresses

## Problem

Every join, key rotation or address change needed all operators to apply one unsigned file. The code is in
`crates/roster-exchange`, behind the wire extension `roster`.

## Rosters

| Option | Outcome |
|---|---|
| Flood each roster in frames | Rejected unbuilt: 1,000 nodes are 170 KB, on 55 connections a node, and a node that was offline misses it |
| Carry it as a witness | Rejected unbuilt: a joining node has no schedule, and the commitment store would need a second kind of signer |
| Offer the hash, download, then verify | Rejected unbuilt: a false offer costs a download of a length that the peer chose |
| Sign (version, length, hash), put the signatures in the offer, and download from one peer | Kept: a false offer costs one signature check per authority, and at most one offer is checked every 50 ms |

The signed content is the roster's compact JSON without its signatures, so the order of keys, comments and line ends in an
operator's file do not matter. A node offers all of its rosters, and a node that was offline takes the oldest that it lacks
first. It thereby ends with the same previous roster as its peers, and admits the same identities.

Pages overtake chunks, so serving has one budget of 1 MiB/s. A queue in arrival order would let 200 peers that repeat
requests hold an honest page for 10 s, beyond the 3 s timeout; the identity that has got the fewest pages goes first.

The default threshold is a majority of the authorities. With 1 as the default, adding a standby key would double the
exposure without anybody choosing that.

A joining node may have only an old roster that omits it. It dials that roster's nodes in turn. They refuse it until they
have the new roster, and then supply it.

## Addresses

| Question | Rejected | Kept |
|---|---|---|
| Which of two announcements is newer | a wall clock, which steps; a stored counter, which an empty disk loses | a node learns its own announcement back from its peers, and signs the next sequence number if it is outdated |
| Announcement or roster | the roster's version, with which every new roster would undo all announcements | an announcement names the listed address that it replaces, and ends when a roster lists another |
| Nodes that were offline | a request per unreachable peer | a digest in each status; if it differs, the table is sent at 4 items a second after a burst of 64 |

Announcements are not stored. That fails only if every address in a node's roster is stale and no peer dials it.

## Observers

An observer's identity costs nothing, so a budget per identity bounds nothing by itself. Observers have slots of their own,
no push credit, and one shared budget of admissions: a burst of 256, then one a second. With all slots taken, a new observer
replaces only one that floods or has offended. Random eviction was rejected unbuilt, because one host with fresh identities
would then disconnect every honest observer in turn. The cost is that quiet hostile observers can hold all slots of a relay;
a consumer that must be served belongs in `private_peers`.

A new observer now also replaces one that has fetched no chunk for 10 s. An honest observer that uses the relay keeps its slot, and a
hostile one has to keep fetching, which is cheap. One host could hold all slots that way, or exhaust the budget of admissions by reconnecting.

| Option | Result |
|---|---|
| A lease on every slot | The host that dials fastest wins each expired one. Not built |
| A fixed cap per address | Refuses observers behind one NAT while slots are free. Not built |
| **Evict from the address with the most slots** | Chosen; the handshake pools use the same rule. 7 hostile addresses cannot keep an eighth out of 8 slots |

A lease of 60 s applies only between addresses whose shares differ by one, and addresses with fewer than 4 of the last 1,024 admissions have
a second budget. An attacker with more addresses than slots can still win every expired lease.

Observers also shared the budget of sync replies with roster nodes: 64 that kept requesting delayed a member's catch-up on 5,000 blocks
from 800 to 11,430 ms (virtual time). They now have a separate budget, and the time is unchanged.

Observers do not move the deadline. Simulated at `871c71b`: 100 members in the six reference regions, 1 Gbit/s, four blocks of 60 MiB, one seed. Each observer
has three members. From 1,900 ms on, the hostile ones flood requests, invalid frames and replays, 50 each (`scenarios/attacks/observers.toml`).

| Observers | Last member, each block, ms | Uploaded by the busiest member, copies |
|---|---|---|
| None | 797, 792, 787, 784 | 1.36 |
| 200 honest | 792, 777, 772, 778 | 4.51 |
| 150 hostile and 50 honest | 792, 834, 782, 782 | 3.91 |

At `d224aa9`, in another scenario with 100 members, median and worst were 689 and 702; 708 and 715; 701 and 797.

## In the node

`b6d8e46` connects the exchange to the node, and `dd642d5` adds `roster sign` and the reports.

- The commitment store counted every connected peer toward catch-up, so three observers could have made a node ready.
  An observer is now served, and never asked.
- A roster file that conflicts with a stored version was ignored silently. The relay now refuses to start, and `config check`
  reports it. A warning was rejected unbuilt: the node would run on other content than its operator reads in the file.
- `roster sign` writes a new file. Signing in place was rejected unbuilt, because serializing drops the source's comments.
- A peer's roster version is an unverified claim. The warning therefore gives a count, "2 of 55 peers", and changes no behavior.
- Of 28 rewritten forms of a roster file, 18 gave the expected result and 7 a named error. Three changed a text value, such as
  its letter case, and with it the hash. Values are signed as written.
