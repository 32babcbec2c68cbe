# Sentries that follow their validator

**Problem.** In `d7c1c22` a sentry had the schedule only if someone called its API, so the validator's host needed a token for
each sentry. A sentry without the schedule forwarded nothing, while the publish behind it returned 200. `d84b8f4` changes both.
The options were compared by reasoning; none but the chosen one was built.

## The feed

| Option | Result |
|---|---|
| The validator calls each sentry's API | Still works, but needs an API port and a token across hosts |
| The private node pushes its state on connect | A schedule of 65,536 turns exceeds the send queue |
| The sentry polls | A header waits for the next poll |
| **The sentry keeps one request open, and gets one page for it** | Chosen. A header costs one one-way delay; a page has at most 256 turns and 256 headers |

Trust is a setting of its own and off by default, because a private peer may be another operator's. The sentry applies an update
with the functions behind its API, so the rules on versions and finality exist once. A refused schedule has no caller to return an
error to, so it is a warning in the status.

The extension first shared its bit with the forecast extension, which was written at the same time (`8db8d1e`).

## A publish that reaches no peer

Counting connected peers misses the case above: the sentry is connected. Failing the call would be wrong, because the witness
is signed and durable, and spreads as soon as a peer can take it. The node instead waits 3 s for any offer or request that names
the commitment, and then logs, counts and warns. This shows that a peer has the commitment, not that the network has the body.
