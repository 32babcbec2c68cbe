# Bug 421: a command that root ran left files which the service could not open

**Found by** language models that wrote none of the code, testing the operator's tools on real processes.

**Symptom.** `key import` succeeded, and the relay no longer started: for a damaged record with the umask 027, in a directory that the service writes through its group, and after a failed `key export` had created the directory.

**Cause.** Three places each corrected the owner of some new files afterwards. None set the mode, and none ran after a failure or a rename.

**Fix.** Root gives each new file and directory its owner, group, ACL and mode when it creates it: from the database that it replaces, or else from its directory. `key encrypt` uses the same function. The three corrections are gone.

**Test.** `test_service_signs_after_an_import_by_root` in `tests/test_service_user.py`, whose relay runs as another user.
