# K402: the kill switch has no audit record

**Found by** a reviewer (a model), before audit records were released.

**Cause.** A rollout order goes straight to the gateways, named nobody, and was not logged. While the ledger was down, nothing showed who had switched peers off.

**Fix.** An order names its signer, and each host writes a record when it stores one. `TestStoredOrderHasOneAuditRecord` covers it.
