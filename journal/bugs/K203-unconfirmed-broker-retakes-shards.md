# K203: a broker with an unconfirmed clock took its shards back every 10 s

**Found by** a tester (a model). With one broker down and the clock of a second stepped by 10 minutes, half of all purchases were refused, although the third could have served them.

**Cause.** The fix of [K66](K66-wrong-clocks.md) degraded such a broker only while it led a shard. Five seconds after the handover it counted as healthy, and leadership returned.

**Fix.** It stays degraded until its clock is confirmed.

**Test.** `TestShardsDoNotReturnToABrokerWithAnUnconfirmedClock`. The tester's script had 19 of 41 rounds refused before the fix, and exits with 0 after it.
