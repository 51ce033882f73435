# K241: an uploader that closed in order left a joiner's escrow locked

A tester, which is a model, found it on real processes. 0.4.0 has it too.

**How it showed.** An uploader that had no payer needed 0.7 s to close, and a join opened a chain for it meanwhile. Its 6,400 micro-credits stayed in escrow until the seal, in 5 of 5 runs.

**Cause.** A client retires its handles only if a payer can know them, and decided that by the capacity in its latest announcement. `Peer.Close` withdraws first, so any frame before its end made the client omit the retirement, and the payer's cancellation was refused.

**Fix.** The client remembers that it has published capacity until it retires the handles. `EndPairs` had the same mistake, since it forgot the earlier payers even if no connection could carry the retirement.

**Cost.** One more request at the close of a viewer that offered upload earlier and has stopped.

**Tests.** `TestUploaderRetiresItsHandleAfterItsWithdrawal` and `TestRetirementThatEndPairsCouldNotSendIsSentAtClose`.
