# Bug 63: Calls ignored unknown parameters

Found by a language model testing the clients.

**Symptom.** `PUT /v1/finalized?dry_run=true` finalized the height.

**Cause.** Only handlers with parameters parsed the query. Those shared one type, so all accepted `stream`. `POST /v1/ready` ignored its
body.

**Fix.** The routes without parameters share a layer that refuses any. Only a witness read takes `stream`, and `POST /v1/ready` refuses
fields. The paths outside `/v1` still ignore a query, which probes and scrapers may add.

**Cost.** None.

**Test.** `every_call_refuses_a_parameter_that_it_does_not_have` in `crates/relay/tests/node/requests.rs`.
