# Bug 428: gaps in the fixes of bugs 313, 317, 397 and 457 (partly open)

**Found by** a language model that wrote none of the code, testing those fixes on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In a restored network, a key signed twice after `key import FILE --min-height 0`, or after `--min-height 0` and a move | A file import cleared the mark of bug 397, and an export omitted it | Any import with height 0 sets it, and the file carries it | `a_record_from_a_minimum_height_stays_marked_*` |
| A repeated `key import FILE` on a restored snapshot permitted a second signature | Every import removed a contradicting boot marker | A file import applies the marker | `a_repeated_import_of_a_file_does_not_hide_a_restored_snapshot` |
| An unready standby with a full cache kept no replica, so the primary's disk loss lost the witness | The fix of bug 313 refused it | That part is undone | `unknown_role_keeps_a_replica_*` |
| An unready standby exceeded `disk_cache_mib` by its final replicas | Nothing was evicted while the role was unknown | A replica that the process has admitted beyond the cap is removed once it is final. An archive would fetch it again, like a refused body. Those that a restart interrupts stay until readiness | `unknown_role_keeps_a_replica_*` |
| An archive above its cap could not repair a witness from an intact duplicate | `evict_for_cap` also refused a replacement that adds no byte | It admits one | `archive_above_its_cap_repairs_*` |

## Open

| Symptom | Cause | Test |
|---|---|---|
| Followers could not read a witness that only private nodes held (one load run) | Not isolated | None |
