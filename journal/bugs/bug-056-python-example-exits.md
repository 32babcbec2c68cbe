# Bug 56: The Python example exited after one lost response

Found by a language model testing the clients.

**Symptom.** If the response to `PUT /v1/finalized` was lost, the example failed with `pruned`.

**Cause.** It repeated the whole block, including the read, after it had declared the height final.

**Fix.** Finality is retried alone. A request now times out after 10 s, so that a silent relay leaves time for a retry.

**Cost.** None.

**Test.** `test_example_validator_survives_the_first_failure_of_each_call` in `tests/test_clients.py`.
