# Bug 368: `synchronize` succeeded although the relay had rejected a pending update

**Found by** the language model that fixed the sessions, while it compared the three implementations.

**Symptom.** A roster timed out, and the restarted relay rejected it. No call reported that. In Rust the same held for a view and a finality.

**Cause.** Only `invalid` verdicts were reported.

**Fix.** `synchronize` fails once for any update that was rejected after its own call had ended, unless a later call has corrected it. The bounds on headers, verdicts and
rosters drop no pending one.

**Cost.** A program that calls `synchronize` only once sees an error where it saw success.

**Test.** `test_synchronize_reports_a_rejected_roster_once` in `tests/test_conformance.py`.
