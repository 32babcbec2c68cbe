# Bug 290: A distant holder's handshake counted against its reply

Found by a language model that checked the promises on real processes.

**Symptom.** A node that had lost its disk accepted a second witness in 6 of 8 restarts, although an honest holder was running and answered each request in 350 ms.
At round trips of 150 to 280 ms it did so in none of 32.

**Cause.** A peer's first timeout of 1 s began with the quorum of the near peers. It therefore covered the handshakes of TCP and TLS as well: three round trips, not one.
The store's test harness connects without delay, so no test saw it.

**Fix.** The first connection of a chosen, pending or private peer restarts its timeout, once. It has 1 s to connect, and then 1 s to reply.

**Cost.** Such a peer that is hostile can delay a start by 2 s instead of 1, by connecting at the last moment and then staying silent.

**Test.** `handshake_of_a_distant_holder_does_not_count_against_its_reply` in `crates/commitment-store/tests/rules/lost_choices.rs`.
