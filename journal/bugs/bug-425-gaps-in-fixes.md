# Bug 425: smaller regressions and gaps in the fixes of bugs 410 to 422

**Found by** two language models that wrote none of the code, testing those fixes on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two slow receivers still made 3 to 5 of 16 blocks late, if the other paths lost 3% | That loss confirmed the policer | A policer needs 8% of an upload | `random_loss_does_not_confirm_the_rate_of_a_policer` |
| Without birth times and generations, slow syncs and a kill made the record a copy | The rename followed the last write by over 1 s | The modification time is set before the rename | `test_record_survives_slow_syncs_*` |
| An import by root left an unusable record beside root's own copy, or in a directory with mode 0777 | That copy was the template; the mode lost the others' bits | Only a template that another user can write counts | `test_service_signs_after_an_import_by_root` |
| `doctor` asked the stored roster although the roster file replaces it at the start | It ignored the file's `effective_height` | It applies that rule | `test_roster_file_that_has_taken_effect_*` |
| `doctor` failed a node that is also an observer | Its queries are refused | Refusals count only at a listed node | `observer_whose_queries_are_refused_is_fit`, `test_listed_host_that_most_members_refuse_is_unfit` |
| 6 of 48 concurrent publishes timed out at a signer 150 ms away | Only four dials ran at once | 48 do, and the signer gives each relay an allowance of 169. With that of 8, they failed beside a flood from the same address | `dials_of_concurrent_publishes_do_not_wait_for_each_other` |
| A restart hid a Web3Signer that lists the key and cannot sign | Only a publish requested a signature | A probe requests one for a fixed commitment of another chain. Repeating a recorded one would miss a key that has never signed | `test_restart_keeps_the_warning_*`, `test_web3signer_that_has_never_signed_*` |
| After an import by root in a sticky directory that is root's, the service did not start | Only the record's owner can replace it there | The owner of the key file or of its directory gets the record | `test_service_starts_after_an_import_by_root_in_a_sticky_directory` |

## Open

If root also owns the key file and its directory, nothing names the service's user. That case of the last test is an expected failure.
