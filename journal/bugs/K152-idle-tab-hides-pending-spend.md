# K152: a tab without a title hid a pending spend, and charged it later

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A tab closed with a pending purchase, and another called only `Chunkpay.connect`. A third tab played, got no `spend` event, and accepted the
viewer's repeat. The second tab charged the first purchase when it opened a title.

**Cause.** The drainer of a connection without a title kept wallets locked, although it neither reported nor resumed their spends.

**Fix.** Without a title, the drainer takes no wallet with a spend. When a title ends, it aborts its attempt on such a wallet, and unlocks all of them.

**Cost.** A change of title restarts the attempt on a pending spend of a closed tab.

**Tests.** "a tab that ... leaves the payment of a closed tab to the tab that plays" in `web/test/wallet.test.js`.
