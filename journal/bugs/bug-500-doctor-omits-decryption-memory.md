# Bug 500: `doctor` omits the memory that decrypts a key

**Found by** a language model that wrote none of the code, testing the operator's tools.

**Symptom.** `doctor` and a running producer with an encrypted key had 590 MiB together, where `doctor` passed a limit of 512.

**Cause.** The check omitted scrypt's 256 MiB.

**Fix.** It adds what the most expensive key file needs, and warns of a limit that suffices only for the relay. The decryption stays: `config check` must fail on a wrong password.

**Cost.** The memory itself is unchanged, so such a node needs 768 MiB to run these commands in its cgroup.

**Test.** `doctor_counts_the_memory_that_decrypts_a_key` in `crates/relay/tests/node/warnings.rs`.
