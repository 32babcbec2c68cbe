# Bug 183: a faulty node left honest relays without credit at each other

**Found by** a language model testing faulty peers on real processes.

**How it showed.** A producer scattered each valid chunk to every relay, and in its last block pushed each chunk just after a relay had requested it
elsewhere. The next, honest block took 5 s or more. A peer that scattered an old witness, or one side of an equivocation that the other relays
lacked, made the present producer late in the same way.

**Cause.** A relay pushes on what any peer scatters, and the receiver charges each duplicate to that relay. Pushes could use up its whole wasted
budget, and overtaken replies then its probe credit.

**Fix.**

- The last 2 MiB of a peer's credit are only for requests (`crates/transfer/src/link/peer.rs`).
- A relay pushes on only while over 40 chunks of push credit are left, and only chunks of a witness that was live.
- A chunk that would overtake the reply of a server with little credit is deferred (`crates/transfer/src/deferred.rs`). The first fix charged
  such a reply to the pusher, which caused [bug 204](bug-204-late-replies-charged-to-pusher.md).

**Cost.** After such an attack the next block starts with less credit: 20 MiB took up to 1.1 s with round trips of 200 ms, against 0.7 s without the attack.

**Tests.** `scattering_each_chunk_to_all_nodes_leaves_them_credit_for_the_next_block`,
`pushes_of_a_witness_that_the_peer_lacks_use_at_most_half_of_its_budget` and `pushes_that_overtake_replies_leave_the_server_its_credit` in
`crates/protocol/tests/rules/peer_isolation.rs`.
