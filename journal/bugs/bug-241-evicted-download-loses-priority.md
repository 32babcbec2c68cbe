# Bug 241: An evicted download of an old witness reopens with the lowest priority

**Found by** a language model testing small memory caches on real processes.

**How it shows.** With caches of 24 MiB, the backlog of [bug 240](bug-240-private-backlog-sent-twice.md) took 9 to 21 s in three runs. In one trace, the oldest witness, which a validator needs first, arrived last.

**Cause**, traced in virtual time, where the oldest takes 8.5 s, and 2.6 s with 256 MiB. Its download has 8 of 192 chunks when the next live witness evicts it, which closes its transfer.
The reader's demand opens a new one, and transfers of one class are ordered by when they opened (`Lifecycle::get_priority`). The others then arrive one in each block interval.
The runs of up to 21 s were not reproduced. Repeated evictions would explain them.

**Fix.** A download for this node that reopens within 7 s of its eviction keeps its order, and equal transfers that are not live go by height (`crates/transfer/src/table.rs`).
The oldest witness takes 2.2 s and the others follow in order. With memory for two, one still arrives in each block interval, so the last takes 7.4 s. On real processes with readers at the sentries, the five arrive within 8.5 s and the missed ones in order.

**Second cause.** At a sentry without a reader the oldest witness still arrived last, after 8.9 s. A header gave each of the latest four the class of a read, and an older one
was fetched only for a peer. Now only a read gives that class, a sentry requires every witness that a private peer announces, and the
[one priority key](../priority-key.md) orders them by height. That also replaced the record of an evicted download's order.

**Tests.** `oldest_witness_of_a_backlog_passes_sentries_without_readers_first` and `oldest_witness_of_a_backlog_keeps_its_priority_in_a_small_memory_cache` in `crates/protocol/tests/rules/private_nodes.rs`.
