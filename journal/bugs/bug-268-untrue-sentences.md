# Bug 268: Sentences of the manual and of `finality reset` were untrue or incomplete

**Found by** a language model that ran the manual's procedures on real processes.

**Symptom.** Among others: read-only keys reveal neither a lost signing record nor an emptied directory, `force-ready` is not durable, and a roster that removes
missing relays cannot wait for a later height. `finality reset` printed "Nothing changed" although it had written `last-reset`. The Debian package lacked
the known issues. `witness-testnet --relay-binary` cannot run `9b6254a`, which refuses the present configuration and verdicts.

**Cause.** Fixes changed the behavior, and not every page that described it.

**Fix.** The pages and messages state the present behavior, and the package has the README and the changelog beside the manual.

**Test.** None, except for the generated references.
