# Bug 98: Streamed reads were aborted although their clients had not stalled

Found by a language model testing the API and the clients.

**Symptom.** With over 64 streamed reads of one block, a pause of the producer aborted some.

**Cause.** A response that waited for the download counted as idle, so that readers of a withheld witness cannot hold every slot. A further
read of the same block took its slot, only to wait too.

**Fix.** Such a response yields only to a read of another block.

**Cost.** None.

**Test.** `response_that_waits_for_a_download_yields_only_to_another_block` in `crates/relay/src/api/response_slots.rs`.
