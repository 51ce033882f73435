# K100: a browser kept an entitlement whose key was retired

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** After `--retire-key --force`, each visit sent the stored entitlement and got 403, although the ledger returned a valid one.

**Cause.** The page accepted only an entitlement that lasts longer than the stored one.

**Fix.** That of a quote also replaces one of equal length. A 403 or `unknown_key` makes the page read a quote, at most every 10 s.

**Tests.** "is replaced by the ledger's of the same length" in `web/test/entitlement.test.js`. The tester's script deleted the retired public key,
which the command now does itself, so its copy tolerates the missing file. Nothing else in it changed.
