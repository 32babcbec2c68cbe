# Bug 267: `config check` refused a token file in a new data directory

**Found by** a language model comparing the manual with the commands.

**Symptom.** With `api.token_file` in a `data_directory` that did not exist yet, `config check` failed and `run` worked.

**Cause.** The check required the token's directory, which the start creates first.

**Fix.** It accepts a missing directory that is `data_directory` or one of its ancestors.

**Test.** `config_check_accepts_a_token_file_in_a_data_directory_that_the_start_creates` in `crates/relay/tests/node/commands.rs`.
