# Bug 499: a restart hides the alert of an equivocation

**Found by** a language model that wrote none of the code, testing the operator's tools.

**Symptom.** A relay restarted between a proof and the next scrape, and `WitnessEquivocation` never fired.

**Cause.** The alert used only a counter of the running process.

**Fix.** The gauge `evidence_last_id` comes from the store. The three alerts on evidence also fire if it is higher than in the day that ended an hour ago, or had no value then.
Starting the counter at the stored count was rejected: it misses evidence before the first scrape, and an evicted item would look like a reset.

**Cost.** Old evidence raises its alert for one hour when Prometheus first sees the gauge, or after a day without it.

**Test.** `metrics_show_the_evidence_from_before_a_restart` in `crates/relay/tests/node/warnings.rs`, and `monitoring/alerts_test.yml`.
