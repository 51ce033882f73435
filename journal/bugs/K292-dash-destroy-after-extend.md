# K292: after `extend`, destroying dash.js no longer closed its `Chunkpay`

**Found by** a tester, which is a model, in Chromium. The session stayed connected after `player.destroy()`.

**Cause.** In dash.js 5.3, `extend` assigns every method of the player again, which dropped the adapter's wrapper.

**Fix.** `destroy` is now a property that wraps each function that is assigned to it.

**Test.** "destroying dash.js closes chunkpay after its methods have been assigned again" in `web/test/adapters.test.js` fails without the fix. The tester's script passes.
