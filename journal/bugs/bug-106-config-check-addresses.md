# Bug 106: `config check` passed addresses and a token file that stop `run`

Found by a language model testing the operator's tools.

**Symptom.** It passed `0.0.0.0` or `localhost` beside `127.0.0.1` on one port, an address of another host, and a token file that is a
dangling link.

**Cause.** Addresses were compared as text and never bound, and the test for a missing file followed links.

**Fix.** The check resolves and binds each address as `run` does, without listening, and compares the results. A port in use passes, because
the relay may be running.

**Cost.** The check must run on the relay's host.

**Test.** `config_check_names_the_cause_of_each_error` in `crates/relay/tests/cli/configuration.rs`.
