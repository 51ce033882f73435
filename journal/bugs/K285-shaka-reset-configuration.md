# K285: Shaka's next title had no premium lock after `resetConfiguration`

A tester, which is a model, found it in Chromium.

**How it showed.** A page reused its player, and reset its configuration before it attached the next title. Without premium, `load` rejected with status 403.

**Cause.** The lock is in two factories of Shaka's configuration, which the adapter wrapped only once for each player.

**Fix.** At each change of the lock, and so at each later attachment, the adapter wraps a factory again if it is no longer its own.

**Test.** "Shaka locks the next title after resetConfiguration" in `web/test/premium-layouts.test.js` failed without the fix. The tester's script passes.
