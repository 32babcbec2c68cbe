# Bug 422: four checks and warnings were false

**Found by** language models that wrote none of the code, testing the operator's tools on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `config check` passed a token whose mode `run` could not correct | It tested only the membership in the group | Both compute the same changes, and the check tests the right to make them | `test_config_check_fails_on_a_token_mode_*` in `tests/test_service_user.py` |
| `doctor` failed a healthy host for nodes that had not joined | It asked the latest roster's nodes | It asks those of the active roster, if that lists this node | `test_pending_roster_changes_neither_members_nor_admission` in `tests/test_doctor.py` |
| A node with a pending removal warned that no peer admits it | The same | The warning names the height until which it must run | The same |
| A standalone relay raised the critical alert for an unreached publish with every block | Only the warning about peers exempted it | Both use `Node::is_whole_network` | `publish_is_unreached_only_at_a_node_that_expects_peers` in `crates/protocol/tests/rules/connections.rs` |
