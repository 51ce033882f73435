# Limits on unredeemed credit and unpaid chunks

## Problem

An uploader is exposed twice: to chunks that it has served without a token, and to tokens that the ledger has not acknowledged. The options
below were compared by reasoning, except where a test is named.

## Unredeemed tokens

A chain is escrowed in full for one payee, so a payer cannot devalue a token. Only the loss of the uploader's device and wallet can.

| Option | Consequence |
| --- | --- |
| Redeem every token | 3.2 million redemptions a second at the peak |
| Redeem only when a pair ends | The fewest redemptions, but no bound on age, and a balance that lags by the length of a title |
| Limit by amount alone | A slow pair never reaches it |
| **Limit by age (60 s) and amount (4,096 tokens a payer)** | About 1,000 redemptions an hour for an average uploader, in 82 requests (`frame-coalescing.md`) |

At 4 chunks a second, a payer reaches 4,096 tokens after 17 minutes, so the amount matters only in a long outage. The age limit is 57 s, less
up to 1/16 drawn for each client, so that the acknowledgement arrives within the minute and clients that start together drift apart.

## Unpaid chunks

Delivery precedes payment, so the last chunks of any pair can be stolen. A fixed window of 1 costs a round trip for each chunk; a fixed window
of 4 gives 4 chunks to every new payer. The window starts at 1 and grows by 1 for each 8 paid tokens, up to 4. A payer who stops at the largest
window has paid for 24 of 28 chunks, which is worse for it than taking 1 chunk from each new uploader. That strategy is bounded instead by the
gateway's limit on offers, and by a budget of 16 unpaid chunks for all new payers of an uploader. A loss stays in that budget for 2 minutes.

The cost is that 16 defaults in 2 minutes close an uploader to honest new payers too, while its established pairs continue. A default is not a
ban, because an honest payer that crashes during a chunk looks the same.

## Escrow that a payee can lock

A payee's handle expires, so a slow pair must replace a chain that it has not used up. Replacing at every change of handle would add an open to
about a tenth of all pairs (120 s pairs, a change every 20 minutes), so a chain survives one change and is replaced at the second.

The first version let the payee trigger that replacement at will, provided that the chain had been used. `TestChangingHandlesReplacesOneChain`
showed the flaw: with 20 changes and one chunk after each, a payee held 11 chains of 256 tokens in escrow for 20 chunks served. A pair now
replaces chains at most once in half a rotation period, and the same test ends with 2 chains.
