# Bug 284: Readiness missed the end of a quota, and a read-only directory

**Found by** a language model testing the fixes of bugs 254, 255 and 265.

**Symptom.** After a quota had refused a publish and space was freed, `/readyz` stayed 503 until another publish; the fix of bug 255 caused that.
With a read-only `bodies`, each publish got 507 and `/readyz` stayed 200.

**Cause.** Only a write probed the observed quota again. An error other than a lack of space returned before the refusal was recorded.

**Fix.** That refusal is recorded too. While either refusal makes the relay unready, it probes the disk every 5 s.

**Cost.** Without `fallocate`, each of those quota probes writes as many bytes as the refused witness, and a reserve.

**Tests.** `producer_is_not_ready_while_its_body_directory_rejects_writes` in `crates/relay/tests/node/reports.rs`, and
`notices_a_raised_quota_without_another_publish` in `crates/relay/src/storage/disk_quota.rs`.
