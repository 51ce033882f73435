# K125: publishing a served directory under a new name took the old name offline

Found by a tester (a model).

**Cause.** `publish` writes the manifest into its source, and checked only the new name's directory. The old title then had a manifest that is signed for another name.

**Fix.** Before it signs, also with `--sign-only`, it refuses a source that the origin serves under another name, directly or through a symbolic link.

**Test.** `TestServedDirectoryIsNotSignedForAnotherName`.
