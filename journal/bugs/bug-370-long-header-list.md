# Bug 370: one long list of headers made every later call fail with 413

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** After 70,000 headers in one call, each call of a Go or Python session failed permanently.

**Cause.** The due headers went into one request, which every call repeated.

**Fix.** They go in lists of 1,024. In all three, a view carries at most 135,168, and the rest follows. A request's timeout grows with its body.

**Cost.** More requests.

**Test.** `test_header_list_beyond_the_limit_of_a_request` in `tests/test_conformance.py`. 300,000 headers were run once in each language.
