# K401: the manual's procedure for a corrected file credits a repeated row twice

**Found by** a reviewer (a model) that followed the page on a cluster, before batches were released.

**Cause.** The procedure gave every row a new reference. A row that an earlier import had credited is not in the batch, so the reversal left it, and its new reference credited it again. The command also broke a quoted reference.

**Fix.** The procedure imports the corrected file as it is, and renames only the rows that the ledger refuses. It was tried on a cluster, and has no automated test.
