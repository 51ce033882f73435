# K52: an old copy of a full wallet kept a client disconnected

Found by a tester (a model), with a wallet of 4,096 redeemed chains.

**Cause.** The ledger limits redemptions without effect. The client repeated all refused ones within 4 s, which exceeded the gateway's byte limit, so the gateway closed each connection.

**Fix.** At most 128 redemptions from wallets are in flight, and all of them pause for 1 to 4 s after one is refused as `rate_limited`. The process's own earnings do not wait for them.

**Cost.** A full wallet takes 32 round trips in place of one.

**Test.** `TestRateLimitedWalletIsRedeemedSlowly`.
