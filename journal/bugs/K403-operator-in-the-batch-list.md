# K403: an operator's name can add lines to `batch list`

**Found by** a reviewer (a model), before batches were released.

**Cause.** The name comes from the identity provider, and was printed with its line breaks and control characters.

**Fix.** The list quotes it, as `freezes` and `statement` do. `TestBatchListQuotesTheOperator` covers it.
