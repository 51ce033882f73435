# K161: one run with the wrong login token disabled a title's peers

Found by a tester (a model), against the unchanged `watch`. Release 0.4.0 has it too.

**How it showed.** `watch --account alice` ran once with bob's token file, and earned and spent nothing. Every later run with alice's token stayed disconnected, with no message.

**Cause.** A wallet stores the account of its last login, and a login to another account stops the client, so that no token is redeemed for the wrong one. That also applied to a wallet with nothing in it.

**Fix.** `watch`, `seed` and `mobile` treat an empty wallet as a new one. A run that ends normally with a gateway leaves its wallet empty. A wallet with tokens or a pending spend of another account
is kept and still stops the client, but now with a warning that says how to settle it.

**Cost.** `Account` is zero until the first login if the wallet was empty, as in a first run.

**Tests.** `TestEmptyWalletOfAnotherAccountDoesNotPreventTheLogin` and `TestTokensOfAnotherAccountAreKeptAndReported`. The tester's script passes.
