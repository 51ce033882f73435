# K136: `--retire-key` deleted the public file of the next key

A tester, which is a model, found it while checking the fix of [K69](K69-deleted-key-still-credits.md). It passed the ID of a key that was created but not published. The rotation then completed, and the origin never received that key.

The command deleted the file for any ID. It now does so only for a key below the signing key, and fails for a key that was never published.

`TestLeakedLedgerKeyCreditsNothingAfterItsDeletion` includes the case, and the tester's script passes.
