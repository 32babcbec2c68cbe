# Bug 30: A parse error printed a secret key

Found by a language model testing the operator's tools.

**Symptom.** `roster sign` with its two files swapped printed the whole seed.

**Cause.** A TOML error quotes its line. The JSON errors of `schedule apply` and `evidence verify` quoted the leading decimal digits of a
key as a number.

**Fix.** A TOML error names the line, the column and the key, without the text of the line. A JSON file that does not start as an object is
refused before it is parsed.

**Cost.** Errors in the configuration no longer show an excerpt.

**Test.** `no_parse_error_quotes_a_secret` in `crates/relay/tests/cli/secrets.rs`, for eight commands.
