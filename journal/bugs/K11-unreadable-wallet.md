# K11: an unreadable wallet was replaced by one in memory

Known from a review by a model, and shown on real processes by a tester (a model).

**How it showed.** With one damaged byte in its wallet, `watch` earned into memory. It ended during an outage, said that the tokens stay in the wallet, and nothing was credited or reported.

**Cause.** The fallback kept playback going, but was not durable. The seeder had no fallback, so a damaged wallet disabled its slot.

**Fix.** The damaged or newer file is left unchanged, and `NAME~1.wallet` replaces it, for `watch`, `mobile` and the seeder's slots. If no file can be opened,
every save fails. `Close` then reports the tokens that it could not redeem as unknown, as it does on a full disk.

**Cost.** Without a usable file, a spend returns `ErrNotSpent`, since a crash could otherwise hide it.

**Tests.** `TestTokensEarnedBesideADamagedWalletSurviveTheProcess` and `TestTokensThatCannotBeStoredAreReported`.
