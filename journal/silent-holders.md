# Silent holders

## Problem

A node that has lost a choice or a signature made another if no holder replied within 1 s (bugs [395](bugs/bug-395-restored-snapshot-signs-twice.md) and
[396](bugs/bug-396-wiped-node-accepts-second-witness.md)). Two rules against that stopped a network without end (bugs [393](bugs/bug-393-wrong-finality-stops-signing.md) and
[394](bugs/bug-394-restored-network-waits-for-every-node.md)). All four were shown on real processes. [The earlier argument](one-witness-per-block.md#the-limit-for-any-algorithm) that the inputs are equal
had omitted two inputs: the host's memory, and the validator's highest header.

A rule was kept only if a restart with an intact disk still signs and delivers its next block.

## Candidates

| Candidate | In the model | Cost | Kept |
|---|---|---|---|
| A marker of the latest signature, in `/dev/shm` | `holds_with_snapshots_and_no_reboot`; `limit_snapshots_without_a_holder` with a reboot | One write to memory | Yes |
| After a loss, a majority for the heights up to the highest header | `holds_with_one_slow_holder_of_two_peers`, `needs_majority_after_a_loss` | Up to 30 s for those blocks, while half of the peers are silent | Yes |
| The same, for all peers instead of a majority | Not modeled | With 45 peers and a fifth down, every wiped node waits 30 s | No |
| The same, for any store older than a minute | Not modeled | An intact node with one of two sentries down waits 30 s for its missed blocks | No |
| A store older than a minute closes the key's turn | `limit_store_age_and_a_recent_snapshot` | Each longer outage loses the turn, and a single producer needs an import | No |
| A peer's acknowledgement before a signature leaves | Holds with a timely peer; `limit_acknowledgements_and_a_silent_peer` | A round trip and an fsync for each block. One acknowledgement is the silent holder again, and a majority is the [rejected write quorum](one-witness-per-block.md#rejected-a-write-quorum) | No |
| The file's modification time against its last commit | Not modeled | A crash within a commit looks the same, and a block-level snapshot does not | No |
| Catch-up again after a jump of the clock | Not modeled | Every pause would delay the next publish by up to 1 s, and a resumed guest need not see a jump | No |

The first marker was removed by every import. The model found the consequence at once: a lost record, a correct import, and then a snapshot signed twice. An import now removes only a marker that it contradicts.
It must remove that one, because the operator can lower a height only by an import.

The marker does not refuse the record, as a copy is refused. It knows the highest signed height, so the key continues above it without an operator.

## Waits without end

After a loss, the wait for every node and the refusal at a peer's final heights were the only protection of a key until 0.5.0. Now the signing record is, and they back it up against a wrong import.

- **A plain timeout** contradicts `no_sequence_of_commands_lets_nodes_that_know_of_their_loss_sign_again`, and would sign after the likeliest mistake: `key import --min-height 0` for a lost record.
- **Trusting only records that were never imported** leaves the bug in a real restore, where every record is replaced.
- **Kept:** both waits end after 10 s if the records are *credible*. A record is, unless it is missing, or has signed no new block since `--min-height 0`. A relay checks that every second.
  A separate signer's records first counted as credible, because the relay's loss says nothing about them. That was wrong ([bug 397](bugs/bug-397-incredible-record-signs-after-timeout.md)).

Accepting needs no record, but only a block that the validator cannot have read: one above its highest header in the first second. Below that, the wait stays without a timeout.
Confirming the heights at the timeout was the first plan. A restored peer with a lower header would then count as ready, and release the old heights of its neighbors. So the heights stay unconfirmed, as after `force-ready`.

This trades some safety. A whole network is restored, the only holder stays down for over 13 s, the import's height is too low but not 0 or the record is a snapshot, and the validator publishes other bytes: the key now signs them.
With one ready peer, that was always so after 1 s.

## Why the rest has no fix

Each case has a harmless twin in which the node must proceed. Its files, memory, API calls and frames are the same in both.

| Case | Twin |
|---|---|
| A snapshot is restored after a reboot, and the holders are down | The host crashed at the time of the snapshot and rebooted. The same nodes are down, and the block is new. P3 requires the signature |
| An import states too low a height, or a key is used at a second place | The statement is true, or there is no second place |
| A memory snapshot is resumed, and the validator publishes before a connection fails | The machine was paused, or not even that. Only a round trip before each signature tells them apart, and it fails if the peers are silent |
| A wiped node's holders are a silent minority | The node had missed the block, and those nodes are down. A finite wait ends in both, and an infinite one lets a dead node stop it |

Only an input from outside helps: the root that the validator has read or published, a signer on another host, or a holder's reply.
