# K299: each pause of the brokers shortened the redemption window by up to 1.5 s

**Found by** the history checker's campaign in CI, at c096fc39, once in 28,401 operations. Its windows add up to 3 s. A chain was opened 0.35 s before all brokers
were paused for 4 s, and was sealed 2.4 s after they resumed. No token was lost, since the chain was fully redeemed.

**Cause.** The first tick after a pause counted as 1.5 s, its limit, although the shard had served for only about 0.4 s of that interval. The wait for the end of an epoch, and for the
next tick, usually hides that much. The times of the rounds show that a tick was due 9 ms before the pause, so it probably started the wait without that margin; the log's order
was not recovered. Since [K286](K286-chain-between-two-pauses.md) the first entry after a pause also ends the epoch, which removes another part of the margin. The limit is the same in 0.5.0, where it takes at most 1.5 s from 25 hours for each pause.

**Fix.** A tick that is later than the limit counts as no time. That can only delay a seal. A pause that leaves a tick less than 0.5 s late still counts.

**Test.** `TestTicksCountOnlyServingTimeAndCarryOnlyCurrentAcknowledgements` required the limit, and now requires that nothing counts. The campaign is unchanged.
