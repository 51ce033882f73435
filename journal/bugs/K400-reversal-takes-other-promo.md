# K400: a reversal takes the promo that expires first, and leaves the batch's own

**Found by** a reviewer (a model), before batches were released.

**Cause.** A reversal was an ordinary negative adjustment, which takes expiring promo first. An account with a correct gift of 300 that was about to expire, and a wrong one of 300 without a date, lost the first and kept the second for good.

**Fix.** The reversal's step has the expiry of its deposit, and takes promo with an earlier one last. `TestReversalLeavesTheExpiriesOfOtherPromo` covers it.
