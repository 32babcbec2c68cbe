# Bug 73: The package restarted the relay before the agreed time

Found by a language model testing the operator's tools.

**Symptom.** A node that installed a release with a new wire protocol lost all its peers at once.

**Cause.** `postinst` restarted a running service. In a rolling upgrade, that could also interrupt the node's turn.

**Fix.** It prints the command, and leaves the restart to the operator.

**Cost.** An unattended upgrade takes effect only at the next restart.

**Test.** `test_package_upgrade_leaves_the_restart_to_the_operator` in `tests/test_packaging.py`.
