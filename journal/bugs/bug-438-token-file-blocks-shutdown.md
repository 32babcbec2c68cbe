# Bug 438: A token file on a hung disk blocked every call of an embedded relay

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** After `serve_http_api`, `shutdown` and `get_status` blocked until the disk returned.

**Cause.** The token files were read and created on the `api` thread, which also runs the stop. That thread also resolved the listeners' host names.

**Fix.** Both run on blocking threads, so `shutdown` returns `StopTimeout` after 3.5 s.

**Cost.** None.

**Test.** `token_file_on_a_hung_disk_blocks_no_other_call_and_no_shutdown` in `crates/relay/tests/node/embedding.rs`.
