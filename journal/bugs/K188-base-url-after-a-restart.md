# K188: after a restart of `watch`, stitched files under a `--base-url` got status 404

Found by a tester (a model), against the unchanged `watch`. It is a remainder of [K160](K160-stitched-key-404-after-a-restart.md).

**Cause.** A request was admitted only for a host that a playlist of this run had named, or that of a signed base. The player of a complete title never reloads its playlist.

**Fix.** A URL under any base is admitted. Its file is verified, or is a key with the secret prefix.

**Test.** `TestStitchedFilesUnderABaseURLLoadAfterARestart`. The tester's script passes.
