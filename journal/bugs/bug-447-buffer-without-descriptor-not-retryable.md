# Bug 447: A lack of file descriptors made `POST /v1/buffers` a bad request

Found by a language model that wrote none of the code, testing the HTTP API and embedding. It was a lead from the code, which the test reproduces.

**Symptom.** The call got a 400 that is not retryable.

**Cause.** Every error of the connection to the client's socket was blamed on the request.

**Fix.** A lack of descriptors or memory gives `no_buffer_space`.

**Cost.** None.

**Test.** `lack_of_file_descriptors_is_retryable` in `crates/relay/tests/node/shared_buffers.rs`.
