# Bug 83: After a disk loss, `Session` installed a refused schedule

Found by a language model testing the API and the clients.

**Symptom.** A wrong update from an outage, corrected within its version, came back on an empty relay. Reads ended with `header_mismatch`.

**Cause.** The session ignored the 409 of the wrong update, kept it, and resent it first.

**Fix.** A rejected update is forgotten. A later update of the same version removes the heights that it contradicts from one that was never
confirmed.

**Failed attempt.** Replacing the earlier update only if the later one covers all its turns. A shorter correction then lost against the
mistake.

**Cost.** None.

**Test.** `restores_the_confirmed_schedule_and_not_a_refused_one` in `crates/relay/tests/node/session_faults.rs`.
