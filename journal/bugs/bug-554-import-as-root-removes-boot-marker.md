# Bug 554: root's `key import FILE` deleted the service's boot marker

**Found by** a language model that wrote none of the code, testing the fix of [bug 428](bug-428-gaps-in-fixes-of-restores.md) on real processes.

**Symptom.** A snapshot from before a key's import was restored, and root repeated the import. The key signed a second witness without a reboot.

**Cause.** Only a marker of the caller or of the record's owner was trusted. Before the import there was no record, so the marker was ignored. Afterwards there was one, so it was deleted as contradicting.

**Fix.** The owners of the key file and of the record's directory are trusted too: they can sign or replace the record anyway. An import with a file never deletes the marker, so the service applies it at its start if root could not.

Trusting every owner was rejected: any user can create that link, and a start signs the record's entries again.

**Cost.** None.

**Test.** `test_import_of_a_file_by_root_keeps_the_boot_marker_of_the_service` in `tests/test_service_user.py`.
