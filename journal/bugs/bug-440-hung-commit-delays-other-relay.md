# Bug 440: One relay's hung commit delayed the writes of another in its process

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** A relay on a healthy disk waited 5 s for each cached body, and its `shutdown` gave `StopTimeout`.

**Cause.** The count of running commits, to which cache writes yield, was global.

**Fix.** Each `ThreadGroup` has its own count.

**Cost.** Two relays of one process on one disk no longer yield to each other's commits, as two processes never did.

**Test.** `write_yields_only_to_the_commits_of_its_thread_group` in `crates/os/tests/os.rs`.
