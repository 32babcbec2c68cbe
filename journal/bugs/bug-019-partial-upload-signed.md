# Bug 19: A fragment, a compressed body or the prefix of a file was signed

Found by language models testing the clients and following suspected faults.

**Symptom.** `curl --continue-at`, `Content-Encoding: gzip`, and `publish` of a file that was still growing each got 200. The real witness
then got 409 for good.

**Cause.** The handler read no header that describes the body. The command measured the file once, and hyper silently cuts a body at its
`Content-Length`, so `Client::publish_witness_stream` had the same fault.

**Fix.** `Content-Range` gets 400. A content encoding, a transfer encoding other than `chunked`, and a multipart body get 415. The client
withholds the last bytes until its source has ended at `witness_len`. The command fails if the length or modification time of the file
changes before that.

**Rejected.** A read lease would reveal a writer that has the file open. It also refuses a complete temporary file that its program keeps
open, and needs ownership of the file. Nothing distinguishes a complete file from one whose writer pauses for the whole upload, or a
complete pipe from one whose writer died.

**Cost.** A stream that is passed to `publish_witness_stream` must end.

**Tests.** `signs_no_fragment_and_no_encoded_body` and `client_signs_no_stream_of_another_length_than_witness_len` in
`crates/relay/tests/node/requests.rs`; `publish_signs_no_file_that_changes_during_the_upload` in `crates/relay/tests/node/commands.rs`.
