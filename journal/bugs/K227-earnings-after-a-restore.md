# K227: after a restore, credited tokens were reported as lost, and lost ones as credited

A review by a model gave the lead. A model reproduced both forms on real processes, with an archive in which one shard ends early, and a wallet that still had the tokens of its last redemption, as that of a closed page does.

| The archive lacks | The ledger | The client reported | Cause |
| --- | --- | --- | --- |
| The chain's open | Keeps the credit of 450, and answers `chain_lost` | 450 lost | It took `chain_lost` for a certain loss |
| The final redemption | Closes the chain with no credit, and answers `already_final` | Nothing | It took `already_final` for the credit of a chain that it had ended |

**Fix.** Both codes now use the comparison of [K3](K3-unknown-earnings.md) with `Balance.Earned`. After `chain_lost`, tokens that its growth could pay for are unknown. After `already_final`, tokens that it cannot pay for are unknown,
and lost if they exceed all earnings. They are not simply lost, because a restore can take back other credit, which hides theirs. For the same reason, a claim forgets its part of `Balance.Earned` once a reply shows less.

**Cost.** If the restore has lowered the account's earnings, the tokens of a lost chain may be unknown where they were lost.

**In a running client.** A model gave a second lead, which was reproduced only in a simulation. The client compared with the highest `Balance.Earned` of its lifetime, so after a restore it called lost tokens unknown.
That maximum is needed only for replies that overtake each other, and now starts again at each reply that none has overtaken. `TestRunningClientReportsALossAfterARestore` fails without that.

**A restore that no reply shows.** If no reply shows the lower earnings, 3 tokens taken back and 5 credited look exactly like 2 credited, so 3 were called lost when their chain expired. That was first thought to need a longer reply, which
clients of 0.4.0 cannot decode. But `StartSession` and the terms of the client's own chains already show the generation of its shard, and every payee has received one of them. Each claim now keeps that generation, also in the wallet.
Before the client calls tokens lost on the strength of earlier credit, it starts a session and compares. After a change, it disregards that credit. For `chain_lost` it keeps the earnings from before the chain was accepted,
if the same process accepted it: a lost chain has only credit from before the restore, and earlier credit survives with it.

This costs one `StartSession` for each reply with such a refusal, and 2 bytes for each stored claim on a shard that has been restored. Tokens that were held across a restore are more often unknown where they were lost. The web download grew by 1.6 KB with gzip.

**What remains.** Two restores from different copies of an archive can start the same generation, and no reply to a viewer shows which of them it is in. An override of the payer's shard after a loss in the payee's can also break the rule for `chain_lost`.
Calling every such token unknown would undo K3.

**Tests.** `TestWalletReportsTheOutcomeOfARestore` fails in both forms without the fix. `TestOutcomeOfTokensAfterARestore` and `TestEarningsThatARestoreTookBackHideNoLaterCredit` cover the arithmetic.
`TestCreditedTokensAreNotLostAfterAnUnseenRestore`, `TestRunningClientChecksTheGenerationBeforeALoss` and, on real processes, `TestTokensThatARestoreHasKeptAreNotLost` fail without the comparison of generations.
`TestCreditedTokensAreNotLostAfterARepeatedGeneration` is an expected failure. Its replies equal those of a passing case without a restore, so no change of the client alone can end it.
`TestOvertakenReplyDoesNotLowerTheEarnings` delivers two replies in reverse order, and fails if the client does not keep the higher `Balance.Earned`.

**Ended in 0.6.0.** With [absolute indexes](../decisions/absolute-indexes.md), the client infers nothing from its earnings or the generation, so it calls a token lost only if the reply proves that.
`TestCreditedTokensAreNotLostAfterARepeatedGeneration` asserts that in `client`, and over the real ledger in `test/payments`.
