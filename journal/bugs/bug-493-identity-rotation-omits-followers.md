# Bug 493: the identity rotation cuts off a follower group

**Found by** a language model that wrote none of the code, testing the manual's procedures.

**Symptom.** After the documented rotation at its upstream peer, a group got nothing, and its gateways' warning named the wrong setting.

**Cause.** The manual's list of settings predated follower groups.

**Fix.** It names `upstream_peers` and `reserved_observers`, as does the warning. The rotation of a producer key also names the roster's `producers`.

**Cost.** None.

**Test.** `identity_rotation_names_each_setting_with_an_identity` in `crates/relay/tests/cli/references.rs`.
