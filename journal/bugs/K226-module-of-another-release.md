# K226: a cache paired the script with the module of another release

A review by a model gave the lead. A model reproduced it in Chromium with the builds of 0.4.0 and 0.5.0.

**How it showed.** The script of 0.4.0 made the new module panic, and every call then failed with a TypeError. The new script ran the module of 0.4.0, with the faults that 0.5.0 fixes, and reported
`wallet_unavailable` because `inspectWallet` was missing. Three purchases in each mixed page charged no wrong amount.

**Cause.** The module's URL need not change with a release, and neither side checked the other.

**Fix.** The build gives both the package's version. The module exits unless the script passes it, and the script refuses a module that does not return it. The script then downloads the module once with
the cache mode `reload`. In both mixed pages, the same case now reports `wasm_unavailable` and plays from the origin.

**Cost.** A server that keeps the wrong module causes one more download at each start of it.

**Test.** `web/test/module-release.test.js`.
