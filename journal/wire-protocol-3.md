# Wire protocol 3

Protocol 2 carried the cells' plan in its frames, so every change of the strategy needed all operators to restart together.

- **Version ranges** would need each release to keep every older core. Rejected without a build.
- **Base frames and extensions** (chosen). Announce, sync, offer, request, reject and chunk deliver a witness by pull alone. Everything else is an extension that
  both ends name in their hello, and an unknown frame is skipped without blame. Pull alone is slower: without the push, the reference family takes 1,481 ms for 804 (simulated).

Every offer, request and chunk carries the sender's whole bitmap, so no frame depends on an earlier one. It also carries a timestamp and the push credit, so round
trips, queueing delay and credit need no frames of their own. Credit first could only rise. A node on a slow link must be able to ask for less
([overload](overload.md)), so the newest report now sets it, and the receiver still honors the highest that it has granted.
