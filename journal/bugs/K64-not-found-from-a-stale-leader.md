# K64: A cut-off leader answered a final `not_found` from stale state

**Found by** a tester, which is a model, on real processes.

**Symptom.** Just after a partition, the old leader refused a payer's redemption with `not_found`, although the payee's account had been created and acknowledged on the other side.
The client drops a token at any final code.

**Cause.** The leader looks the payee up in its own ledger, and answered a batch without a log entry or a read at once.

**Fix.** Such a batch now waits for a read index. If the payee exists by then, the answer is `unavailable`. The other refusals outside the log depend on no ledger state, or are retryable.

**Cost.** That refusal takes one more round trip between the brokers.

**Test.** `TestNotFoundForAPayeeComesFromConfirmedState`.
