# Bug 379: Go's longest wait overflowed, and Rust kept a token's byte order mark

**Found by** a language model that wrote none of the code, testing the clients on real processes, from the code.

**Symptom.** `Client.ReadWitness` with the longest `time.Duration` failed at once. A token file from some editors worked in Go and Python, and not in Rust.

**Cause.** The wait was added to a timeout. Rust trimmed only white space.

**Fix.** The wait is limited to the relay's longest, and the mark is removed.

**Cost.** None.

**Test.** `TestReadAcceptsTheLongestWait` in `clients/go/session_test.go`, and `token_may_have_a_byte_order_mark` in `crates/client/src/connection.rs`.
