# Bug 417: a closed pipe turned a failed command into a success

**Found by** a language model that wrote none of the code, testing the operator's tools on real processes.

**Symptom.** `schedule apply FILE | head -1` exited with 0 although the relay had not applied a turn. So did `chain apply`, `import` and `config check --strict`.

**Cause.** A failed print ended the command, and the top level took any `BrokenPipe` for success. Only `doctor` had an exception.

**Fix.** A write to standard output ignores a closed pipe, and the command goes on to its own result. The top-level rule and the exception are gone.

**Test.** `closed_standard_output_does_not_change_the_exit_code` in `crates/relay/tests/cli/main.rs`.
