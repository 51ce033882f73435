# K47: one account stopped an uploader's sales

Found by a tester (a model), with two programs against an unchanged `watch`.

**How it showed.** An unfunded account kept 8 requests of the highest priority queued, and a funded viewer got 0 chunks in place of 38. Another took one chunk on each
of 16 overlapping pairs, which used up the allowance of all new payers for 2 minutes.

**Cause.** Priority came before payment: requests that could never be reserved still counted as link time, so all others were answered `Busy`. The unpaid window applied to a
pair, and a draining pair did not count against its account.

**Fix.** The requests of a sink that has no commitment, or has been refused a reservation for 500 ms, delay only each other. Refusing unfunded pairs alone would not do,
because one small chain evades that. The 500 ms keep an honest payer's requests in the estimate while its token is on its way. The unpaid window covers all pairs of a payer.

Two related limits were missing. An account could fill every upload slot with draining pairs, and now has at most one beside its current pair. Nothing limited `Interest` or
`Have`, each of which costs a pass over the window, so a pair now reads at most 200 messages a second other than requests, tokens and pieces.

**Cost.** `Reserve` reads the list of open payees.

**Tests.** `TestRequestsThatAreNotPaidForDelayNoOthers` and `TestPairsOfOnePayerShareItsUnpaidWindow`. `TestNoMessageStopsAnUploader` and `TestNoMessageStopsADownloader` send a
live peer all 17 message types, and offers, answers and releases, with seeded extreme values and low-order keys, while an honest pair keeps trading. They found no further crash.
