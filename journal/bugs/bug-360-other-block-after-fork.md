# Bug 360: after `fork`, the Python client returned another block's bytes

**Found by** a language model that wrote none of the code, using the product from its manual.

**Symptom.** Workers of a `multiprocessing.Pool` read through an inherited `Client`. About a fifth of the reads returned bytes of other blocks, without an error.

**Cause.** Each process took the same pooled socket. The response named no block, so the client labeled whatever it read with the block of its request.

**Fix.** A connection belongs to the process that opened it, also in the middle of a range. A read's response has `Witness-Block`, and all three clients compare it, the
line of a range and the commitment of a publish with their request. An inherited session starts its own threads.

**Cost.** A client needs a relay that sends the header.

**Test.** `read_after_fork` in `tests/python_client_cases.py`, and `test_response_for_another_block_is_an_error` in `tests/test_conformance.py`.
