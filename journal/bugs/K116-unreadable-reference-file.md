# K116: a file of references that fails with an I/O error is never repaired

**Found by** a tester (a model). The broker logged one warning and stayed a voter with no reason to wait, so only two copies of those references remained, unnoticed.

**Cause.** Only wrong content counted as damage, and the search for missing files only checked that they exist.

**Fix.** A file whose read fails in the system counts as missing, and is fetched from another broker. Unlike a file with wrong content, it stays in place until a verified copy has arrived, since the error may pass. The open-file limit does not count.

**Test.** `TestFileThatCannotBeReadIsFetchedAgain`. The tester's `unreadable-reference-file-not-repaired.sh` exits with 0.
