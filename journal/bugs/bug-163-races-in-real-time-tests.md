# Bug 163: Tests with real processes failed now and then

**Found by** a CI run, which failed in the first test below. A language model found the others: it read the tests, and repeated them on a
loaded machine with random delays in `fsync`, socket calls and `epoll_wait`.

Each cause here is an assumption of a test. The same runs showed bugs [185](bug-185-relay-pause-aborts-reads.md) and [195](bug-195-missed-witness-not-stored.md) of the relay.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `download_histogram_counts_a_witness_once_although_it_is_fetched_again` | No fourth download, in 1 of 150 runs | It expected block 3 to evict block 1. A read that has waited counts as a use up to 50 ms later, so block 2 can be the older one | It reads all three blocks again |
| `stores_its_share_and_unread_bodies_and_catches_up_from_the_holders` | A file never appeared, in 11 of 15 runs with delays | It expected the latest four bodies in memory. Once a body is no longer live, a stored one is evicted before an unread one | The node must deliver every block while all its peers are paused |
| `exits_after_a_panic_in_an_api_call` | SIGALRM instead of exit code 101, under load | With `RUST_BACKTRACE=1` inherited, printing the panic took over 2 s | The child prints no backtrace |
| Any test of the relay | "Address already in use", once in about 150 runs of the suite | Two networks drew the same random loopback address | A process assigns consecutive addresses |

These races were found by reading, and not seen to fail:

- `kill` returns before SIGSTOP has stopped every thread. The harness now waits for the stop.
- A running relay restores files while `remove_dir_all` deletes its directory. The tests rename the directory first.
- `connects_by_host_name_and_over_ipv6` released its ports before the relays took them. It now keeps them bound.
- The system tests took ports from the ranges of `witness-testnet`. They now have their own.
- The operations tests had 2 s to schedule a turn, and could stop a producer before its last publish returned. They now wait for both.

**Cost.** None.
