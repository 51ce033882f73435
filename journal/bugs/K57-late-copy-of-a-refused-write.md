# K57: A late copy of a refused write took the credit

**Found by** a tester, which is a model, on real processes.

**Symptom.** An invoice payment, a lowering and a chargeback were refused with `frozen` and `not_found`. Their first attempts waited in a paused broker, and took
the credit once the account was unfrozen or existed.

**Cause.** A refusal stored nothing, so the copy was judged by the later state.

**Fix.** From ledger version 4, every final refusal of an admin write is stored under its write ID, as [K56](K56-late-copy-reverses-a-write.md) describes.
Two refusals are made by the broker and not by the ledger: `not_found` before a reference is claimed, and `conflict` for a period whose predecessor is open. The broker
now stores the result of either check with the operation `decide_write`, and follows whichever result was stored first. Storing only the refusals would not do:
a late copy would find the account, and claim the reference that the refusal had left free.

**Cost.** Adjustments, lowerings, invoice payments and period closes take one more round of the ledger. A refusal takes 32 bytes for at least a day.

**Tests.** The refused cases of `TestLateCopyOfAWriteChangesNothing`, the step `stepDecideWrite` of the model, and the history checker's late copies.
