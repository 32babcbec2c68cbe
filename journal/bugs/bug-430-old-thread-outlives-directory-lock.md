# Bug 430: A stopped relay's thread deleted a witness that its successor had confirmed

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** An embedded producer's write of a body took 8 s, and `shutdown` gave `StopTimeout`. The node started the relay again and repeated the publish, which succeeded. The old thread then deleted that file.

**Cause.** Only the `records` thread owned the lock of `data_directory`, and it ended first. The new relay reused the name of the partial file, so the old thread's rename failed, and its cleanup removed the final path.
The lock of a local key's signing record had hidden this in the tests.

**Fix.** The record store, with its lock, belongs to the state that all threads share. It is closed when the last of them has ended.
A duplicate of the lock's descriptor would not do, because the store locks a new file after a removal of the directory.

**Cost.** After `StopTimeout`, a start fails until the disk returns, as the manual has always said.

**Test.** `thread_that_waits_for_the_disk_keeps_the_data_directory_locked` in `crates/relay/tests/node/embedding.rs`.
