# Bug 200: Under a full quota, blocks are signed but not stored

**Found by** a language model testing storage.

**Symptom.** With stalled finality and a quota of 200 MiB from a preloaded library, every publish beyond it got 507 with `signed: true`, without an earlier warning.
After a restart, a lone relay had those commitments and no witnesses.

**Cause.** `lower_observed_limit` recorded nothing if nothing could be evicted, `get_unfinalized_space` ignored that limit, and `probe_write` wrote one byte.

**Fix.** Before the signature, the probe allocates the witness's length, and that of concurrent publishes, in a temporary file. A failure
lowers the observed limit and evicts, like a failed write. That limit now also bounds the unfinalized witnesses. For the early warning,
a probe after the write checks that twice the unfinalized witnesses fit, whenever they have grown by an eighth beyond the last check.

A first version probed one byte unless the file system had twice the space free, so the bug remained on a nearly full volume. The probe
before the signature is now skipped only where `statvfs` already shows the shortage. The early warning still needs that spare space.

**Rejected.** `quotactl_fd` would give the exact quota, but the systemd unit forbids privileged system calls.

**Cost.** The probe of 60 MiB takes 1.7 ms instead of 0.1 ms (medians of 100, ext4, a busy machine). A probe that fails briefly occupies the rest of the quota.
Without `fallocate`, the probe of a publish writes and syncs its length, unless the evictable witnesses are at least as large. So it delays
only the first blocks of an empty cache, and those after stalled finality has displaced the cache. Such a publish of 60 MiB takes
199 ms instead of 56 ms (medians of 7, tmpfs, a busy machine).
A publish is still signed and not stored if another process takes the space between the probe and the write. One unrepeated
507 with `signed: true` on a full XFS volume may have been that; the flag permits it. In 180 further publishes there, all 112 refusals had `signed: false`, and other bytes then succeeded.

**Failed attempt.** Without `fallocate`, the probe for the early warning wrote its bytes. The warning then came in time, but with stalled finality
publishes of 60 MiB took up to 5.4 s instead of 0.2 s (40 blocks, tmpfs, a busy machine), more with each block. The probe cannot run beside a
publish either: at the quota it takes the space of a witness that is already signed. Without `quotactl`, only occupying bytes shows that they fit.

**Second fix.** So without `fallocate`, no warning preceded the quota. [A reserve](../disk-reserve.md), which keeps its bytes, has since replaced the probes.

**Tests.** `warns_at_half_of_a_quota_and_refuses_unsigned_at_its_end_until_finality` in `crates/relay/tests/node/disk_quotas.rs`, and `tests/test_full_disks.py`.
