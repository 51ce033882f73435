# Review of the changes to payments, settings, players and billing

The reviewer is a model that wrote none of the reviewed code. It compared the tests of 0.5.0 (a9407ab8) with those of 9fe83fb7, and read the new product code for counterexamples.
It wrote the fixes below, which have had no second review.

## Replacements of the expected failures

"Planted" means that the reviewer put the bug into the product code, and the replacement failed.

| Bug | Replacement | Verdict | Check |
| --- | --- | --- | --- |
| K2 | `TestCopyOfAFirstOpenAfterTheRetentionOpensNoChain` | Stricter | Planted: no limit on forgotten names |
| K23 | `TestRedemptionSurvivesALeaderThatStallsAfterItsCommit` | As strict | Planted: a repeat that credits nothing stays unknown |
| K104 | `TestShardThatIsCutOffAfterAChangeUsesNoReplacedPrice`, `TestChangeIsAcknowledgedOnlyOnceEveryShardHasIt` | As strict. The old test demanded a refusal, and the new ones the right price | Planted: the shard's copy is ignored; the change is acknowledged before it is copied |
| K115, K202 | The tests of package `freezes` | As strict, since a list has no date | Planted: a former leader's page is applied |
| K122 | `publication.test.js` | Stricter | Planted: no manifest counts as later |
| K145, K215 | `TestStatedTotalOfADeposit...`, `TestStatedTotalAfterACorrection...` | Intended change. The ledger cannot know the amount, so billing states it | Planted: a stated total takes nothing |
| K204 | `TestLoginsExpireByTheAgreedTimeAlone` | As strict for a wrong gateway or issuer. The four cases with a majority of wrong brokers have left the fault model, with an upgrade step | Read |
| K227 | `TestCreditedTokensAreNotLostAfterARepeatedGeneration` | Stricter | Planted: every refusal proves a loss |
| K228 | `TestStatisticsMatchTheLedgerIfTheUploaderLeavesWithoutTheToken` | Stricter | Planted: `spent` never falls; the payer's tokens are not earned |
| K248, K249 | `premium-layouts.test.js`, `premium-filter.test.js` | As strict, apart from the forced switch of audio groups, which plain video.js fails too | Read, and the experiment below |
| K273 | `TestConsecutiveLongNumbersAreDistinctReferences` | Stricter | Read |
| K280 | `entitlement.test.js` | Stricter | Planted: no reload at a refusal. dash.js and Shaka fail; hls.js and video.js recover by themselves |
| K290 | `TestLateAttemptOfAHalfOpenConnectionReleasesNoChainInUse` | Stricter | Planted: the gateway releases recovered chains |
| K291 | `extensions.test.js` | Stricter, since it uses the real players, but it lacked indexes | A new case failed; see below |

## Other changed tests

| Tests | Verdict |
| --- | --- |
| The history checker's hidden first copy of an HTTP redemption | **Looser, and made strict again.** See below |
| The history checker's rule for a stated index | It applied only to HTTP, because its WebSockets did not send `AcceptExtensions`. They now do |
| Expired tokens are always unknown | Intended. `expired` proves no loss, since the payer may have submitted the tokens, and the proof from `Balance.Earned` was the cause of K227. The refusals that do prove one are `bad_tag`, `bad_token` and those with an index. Planting "an index proves no loss" fails two tests |
| `chain_lost` without an index, and a chain that a restore has closed, are unknown | Intended, for the same reason |
| The client's comparison of earnings and generations, the token in a release, the router's late reply, `OmitsBillPeriod`, unbatched tickets, `frame.DATA`, pages of frozen accounts, the second key digest, the relay of settings, `Ladder`, the dash.js controllers | Removed features |
| The wallet's fuzzer needs equal bytes only for version 3 | Intended, since only that version is written. The other versions need equal contents |
| Viewers of two releases play from the origin, where they shared a swarm | Intended, with an upgrade step |
| Rounded forms of long references no longer conflict | Intended. An exact file that follows its rounded copy, which 0.5.0 had imported, is now credited again, so that needs an upgrade step |
| The expiry of an entitlement gives one refusal instead of two | Intended |
| K4, K10, K16, K19, K29, K31, K32, K34 and K166 assert their bounds | As strict |
| Tests of 0.2.0 and 0.3.0 start from stored directories | As strict |

`test/fleet` and `test/playback` are unchanged.

## Finds

**The history checker missed a gateway that applies every HTTP redemption twice.** It allowed a hidden first copy before any HTTP attempt, so a `credited_count` that is always 0 passed one seed of the planted bug.
A limit to the times of faults was rejected, because leaders also change between them. The gateway now marks a repeat with `Chunkpay-Repeated`, and the checker allows the copy only then. The same seed has 8 violations.

**dash.js played from an unverified index.** An extension of `URLLoader` that loaded only the indexes played on with no error. Each range was still verified, but a player joins its ranges, so a CDN that
chooses them can compose any video from the signed file. That is the attack for which `ranges.ts` exists; the reviewer built no such index. The guard now stops at a segment whose Representation has an index that chunkpay did not deliver.
A response interceptor that replaces an index is still the page's own choice, as is one that edits the MPD.

## Loose ends that stay

| Report | Verdict |
| --- | --- |
| video.js stalls between HLS audio groups with different names | A bug of video.js. On a title without premium, it stopped at 3.9 s without chunkpay and at 3.9 or 8.0 s with it, and never requested the new group. With equal names, all four runs played for 22 s. The manual now says so |
| A 403 without CORS headers causes no reload | A page cannot tell it from a network error, at which a paying viewer must keep premium. It has an upgrade step |
| A name that was refused as too far ahead can open chains later | Inherent: to keep every such name takes unbounded memory, and to raise the limit blocks all viewers. It needs a copy that is a day or 262,144 sessions late, and opens the chains once. The manual had that bound, and a test now holds it |
| The upgrade to ledger version 5 assumes that earlier names have no time | Found by reading. It concerns only clients of 0.6.0 that run before the cluster's upgrade, against the upgrade steps, and leaves them the behaviour of 0.5.0 |

A search for release numbers, version comparisons and optional suffixes found no branch for programs of 0.4.0 or earlier. Those that remain read stored logs, archives, settings, wallets and host state, or serve 0.5.0.
