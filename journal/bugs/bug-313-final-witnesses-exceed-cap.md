# Bug 313: final witnesses exceed `disk_cache_mib`

**Found by** a language model that wrote none of the code, testing the changes to storage and archives.

**Symptom.** A relay that was not ready, and a producing archive, stored 19 MiB under a cap of 1 MiB. Only the second was in 0.5.0.

**Cause.** The cap admitted every own body, and any body while the role was unknown. Both relied on a later eviction, which neither role permits.

**Fix.** While the role is unknown, a body beyond the cap or the limit on the count is refused. Refusing replicas too [lost witnesses](bug-428-gaps-in-fixes-of-restores.md).
An archive refuses a publish beyond the cap before it signs, and its `/readyz` fails in that turn.

**Cost.** A relay with a full cache stores no new witness until it has caught up, and warns meanwhile. It then writes those that are still in memory.

**Test.** `unknown_role_*` and `full_archive_evicts_nothing_also_once_the_core_no_longer_calls_it_one` in `crates/body-store`. The last had asserted that the publish succeeds.
