# Bug 111: A peer's control characters reached the terminal through `--json`

Found by a language model following a suspicion from the tests of hostile peers.

**Symptom.** The suspected fault was in the table of `peers`, which already replaced control characters. `--json` printed U+007F to U+009F as they
were, and some terminals execute those.

**Cause.** JSON requires escapes only below U+0020.

**Fix.** The commands escape that range too.

**Cost.** None.

**Test.** `prints_no_control_character_of_a_value` in `crates/relay/src/cli/output.rs`.
