# Bans, removals and roster edits

**Problem.** When a language model tried the operator's tasks, every node named the sender of invalid chunks, and nobody could act on that. There was no ban, no name and no alert.
A removed node stayed admitted until a second roster, and a roster was edited by hand and signed without a view of its changes.

The options below were compared by their failure cases, not by measurements. Only the chosen ones were built.

## What a ban means for catch-up

| Option | Consequence |
|---|---|
| Remove the peer from the voters | The quorum shrinks with each ban. A node that bans all of its peers has no voter, which counts as a network of its own: it is ready at once, and signs without having heard anyone |
| Give it a removal height, as a roster does | Reopens the heights that only it has confirmed, so a ban can stop a running node |
| Refuse a ban that leaves too few peers | Neighbors are drawn again at each start, so the check would not hold, and the operator could not exclude a hostile sentry |
| **Treat it as a peer that is down** | No rule of catch-up changes, so the safety model still applies. A banned neighbor costs its timeout of 1 s at a start |

The dialer fails each dial of a banned target without opening a socket. The strategy therefore finds a substitute by its existing rule, and no other component knows of bans.
A relay that waits for peers names the banned ones in `status`. It has no warning otherwise, because that would keep the alert on warnings firing.

A banned identity keeps its own handshake allowance. Without it, its redials would use the allowance of its source address, which honest nodes may share.
It gets the refusal of an unlisted identity, so the wire protocol does not change.

## When a removed node is refused

The previous roster stays stored, because a rollback and the witness limits of old heights need it. Only admission ignores it, while the next roster's
`effective_height` is final. That is computed from the chain view and is not stored, so a restart and a rollback need no code of their own.

One case needed more: a removed node keeps the neighbors of the previous roster, and its topology remembered a target that admission had dropped.
Two removed nodes would then stay apart after a rollback. The topology now forgets such targets at each change of the rosters.

## Roster edits

| Option | Consequence |
|---|---|
| Edit in place, and raise the version with each edit | Three edits skip two versions. A relay cannot tell a skipped version from a missed one, and then treats the limits and removal heights in the gap as unknown |
| Edit in place, and raise it only if the file is signed | An unsigned roster that is in use gets other content under the same version |
| **A draft beside `--previous`** | The version is always the previous one plus 1, and the same two files give the diff |

A signed draft is not edited, because two signed rosters with one version split the network until a higher one is issued.
A new draft needs `--effective-height`: the previous roster's height would apply it at once, or cancel that roster.
