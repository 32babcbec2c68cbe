# Bug 42: Reads whose clients had gone delayed a publish

Found by a language model testing the environment.

**Symptom.** With 32 clients that gave up after 2 s on a slow disk, new blocks took up to 18 s.

**Cause.** The permit for one of two disk reads belonged to the request, which hyper drops at a disconnect. The blocking call went on, so
verifications of whole files filled the thread pool that hashing and signing use.

**Fix.** The blocking call holds the permit, and a verification stops at the next chunk once its request has ended.

**Cost.** None.

**Test.** `abandoned_reads_of_a_blocked_file_do_not_delay_a_publish` in `crates/relay/tests/node/disk_reads.rs`.
