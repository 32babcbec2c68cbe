# Bug 560: release 0.5.0 refuses an export with `declared`

**Found by** a language model that wrote none of the code, reading the fix of [bug 552](bug-552-low-minimum-height-is-credible.md), and confirmed with both releases.

**Symptom.** A key that has signed no new block since `key import --min-height` is exported. At a host with 0.5.0, `key import` fails with ``unknown field `declared` ``. The file stays valid.

**Cause.** Every release refuses unknown fields, because ignoring one could permit more signatures.

**Fix.** An upgrade step: upgrade the key's new host before the move. Omitting the field was rejected, because a move would then make the record credible ([bug 428](bug-428-gaps-in-fixes-of-restores.md)).

**Cost.** That order of upgrades, only for such a key.

**Test.** None in the project. By hand, 0.5.0 refused such a file without marking it, and this release then imported it.
