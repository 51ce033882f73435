# K7: Two accounts turn an allowance into money off an invoice

**Found by** a review by a model. A tester, which is a model, then showed it on real processes. **It is not fixed.**

**Symptom.** One account pays its allowance to a second for no video, and the second pays it back. The first now has earned cash, and `pay-invoices` takes 81% of the allowance off its invoice,
although its bill amount is 0. In the same way, 90% of an expiring gift outlives its date.

**Cause.** The ledger cannot tell a paid delivery from a pretended one, and earnings are meant to pay invoices.

| Option | Why it was not built |
| --- | --- |
| Cap an invoice payment by the bill amount | The default is 0, so every billing system that follows the manual and sets none would receive nothing |
| Cap it only if a bill amount is set | The case above sets none. Invoices are paid after the period's close, when the bill amount is that of the next period, so honest earnings would be withheld |
| Let earnings from a gift expire with it | It takes acknowledged credit from an honest uploader |
| Refuse earnings that come back to their payer | A third account defeats it, and honest peers do pay each other |

**No fix exists.** Compare two runs. In one, a subscriber downloads real chunks from a neighbour and later uploads real chunks to that neighbour. In the other, the same two people send the same tokens and no video. Chunks
travel only between viewers, and every report of them comes from the same two parties, so each broker and gateway receives the same bytes in both runs and must answer alike. In the first run, the earnings must lower the bill, which is what
uploaders are promised, and the gift that an uploader has earned must not be taken back. So they do in the second. A cap, whether by the bill amount or by an account's own payments, lowers both runs equally, and billing has one already.

Billing already chooses the amount of each row, so it can offer only the part of an invoice that earnings may pay. The fees make each round a loss, and `chunkpay rings` reports such groups.

`TestAllowanceThatReturnsThroughASecondAccountPaysNoInvoice` shows what remains, and is expected to fail.

**A limit since 0.6.0.** [The manual](../../docs/finance.md#limits) states the bound, which is the allowance less the fee of each payment.
`TestAllowanceThatIsPassedBetweenAccountsPaysInvoicesLessTheFeeOfEachPass` asserts it, in place of the expected failure.
