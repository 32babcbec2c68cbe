# Bug 13: a node signs before its first roster

**Found by** a language model that tried the known limits on real processes. The manual stated it as a duty of the validator.

**Symptom.** A producer whose roster came from `PUT /v1/roster` lost its disk, and with it the roster. It was ready at once, and signed
other bytes for a block that three running peers had. All three recorded an equivocation.

**Cause.** A node without `peers` and without a roster counted as a network of its own, and confirmed every height.

**Fix.** Such a node now waits for a roster. So does a sentry that has only private peers, which may have been restored with it. A relay
that is the whole network says so with `network.standalone`.

**Options.** A new single relay and a restored member have the same files, so no rule can tell them apart. A timeout only moves the race,
and the former peers cannot report, because the node does not admit them. A marker beside the identity key is lost with the disk.
That leaves a statement in the configuration, with a default that refuses.

**Cost.** A relay that runs alone, or only with private peers or observers, needs the new key after the upgrade.

**Test.** `wiped_producer_signs_nothing_before_its_first_roster` in `crates/protocol/tests/rules/restart.rs`.
