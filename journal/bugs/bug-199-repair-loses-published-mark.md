# Bug 199: The repair of a removed directory marked publishes as replicas

**Found by** a language model testing storage.

**Symptom.** After `bodies` was removed under a running producer, its files returned as `.replica.own`. At `unfinalized_limit_mib`, a reorg then evicted confirmed witnesses.

**Cause.** Missing files left the index, so the repair found no previous source.

**Fix.** The index remembers a pinned entry whose file is missing until its height is final. That alone lost the mark at a restart
before the repair, so a publish also writes the record `published` to `state.redb`, in the commit of its commitment. A start gives the
index these marks, and adds the records that a rebuilt or converted store lacks for its files. `finality reset` exempts those witnesses
from `unfinalized_limit_mib`, like the ones that have files.

The signing record cannot serve as the mark: a signer may be shared with a standby, and the record also lists refused publishes.

**Cost.** One row per published block, and a new kind of record in store format 2. If `state.redb` and `bodies` are both lost while the
relay is stopped, its witnesses return as replicas (bug 144). That is the documented rule, and no remainder of this bug: the copies that the
publishes confirmed were lost with the directory, and these came from peers. One is displaced only if this relay publishes another branch at
its height or below and lacks space. The relay cannot tell this case from that of bug 144, where keeping them refuses the chain's next block.

**Tests.** `repair_of_a_missing_file_keeps_its_published_mark` in `crates/relay/src/storage/body_cache.rs`. In
`crates/relay/tests/node/own_bodies.rs`: `publishes_that_are_repaired_after_a_restart_are_not_displaced`,
`a_rebuilt_commitment_store_lists_the_published_witnesses` and `a_reset_exempts_published_witnesses_whose_files_are_missing`.
`fetched_own_witnesses_are_unpinned_only_for_another_branch` removed only the files, and so expected this bug. It now removes the data
directory, as in bug 144, and has the same assertions.
