# K140: Without a call ID, a short partition still let a late unfreeze reverse a freeze

**Found by** a tester, which is a model, who examined the fix of [K56](K56-late-copy-reverses-a-write.md).

**Symptom.** A broker was cut off for 1.6 s just after it had received an unfreeze. The caller closed its connection, repeated the call elsewhere, and froze the account. Up to 7 of 16 accounts were unfrozen again.

**Cause.** The broker took an open connection as proof that its read of the entry count preceded any repeat. But the partition delayed the read and the caller's close alike.

**First attempt.** That proof counted only if the read ended within 500 ms of the request's arrival, and a slower write answered 504 if an equal one might have been its repeat.
The tester's script passed, but a request that the network delivers after its repeat, with its close delayed even more, still looked like a new call.

**Fix.** No broker can tell those two apart, so every write now needs `Chunkpay-Call-Id`, and the broker's guess is deleted. The ledger still replays the entry counts in stored logs.

| Write | What its late copy could do | Without the header |
| --- | --- | --- |
| Freeze, bill amount, erasure, change of a broker, override, removal of a gateway host | Overwrite a later write | 400 |
| Chargeback, adjustment, lowering, invoice payment, period close, settings | Take effect after its repeat was refused with `not_found`, `frozen` or `conflict` | 400 |
| Deposit, quality grant | Take effect after its repeat was refused by a limit | Accepted. The refusal is stored under a digest of the request |

The last row keeps most callers of 0.4.0 working. It would not do for the second row, where a caller is expected to remove the cause and send the same request again.
If another call has used the reference meanwhile, the answer is that of a repeat, so that billing does not take a credited deposit for refused.

**Cost.** A program that omits the header must add it before the upgrade. The commands of 0.4.0 send it.

**Tests.** `TestRequestWithoutACallIDThatArrivesAfterItsRepeatChangesNothing`, on real processes, and `TestEqualDepositsWithoutACallIDShareARefusalUntilTheReferenceIsUsed`.

**Script.** The tester's script can no longer set up without the header, so it is run with its own option `CALL_ID=1`.
