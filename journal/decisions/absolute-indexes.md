# Absolute indexes

## Problem

A reply said only how many tokens its own attempt had credited, and a shard forgot a chain's index when it closed the chain. Three known bugs followed from that, and each had a heuristic.

| Bug | Heuristic |
| --- | --- |
| [K23](../bugs/K23-starved-leader.md): a repeated HTTP redemption could not tell what the first copy had done | The gateway waited for the former leader's late reply, and added two counts |
| [K227](../bugs/K227-earnings-after-a-restore.md): credited tokens were reported as lost | The client compared the account's earnings with a sum kept for each claim, and started a session to compare generations |
| [K228](../bugs/K228-token-in-transit.md): `spent` and `earned` missed a token in transit | The payer sent its last token in the signature field of a release, after pauses that looked suspicious |

## Design

A reply states the chain's credited index in its [extension](message-extensions.md), also with `already_final` for 5 minutes. The client takes its counts from that index, and all three heuristics are deleted.
The wallet no longer needs the fields of version 4, so the client writes version 3 and needs no new one.

## Where a closed chain's index is kept

At the peak, a shard closes about 8,000 chains a second. Only the last option was built; the other figures are derived.

| Option | Memory for each chain | Other cost |
| --- | --- | --- |
| A hash table by chain ID | About 30 bytes | A cache miss and an insertion for each close |
| A log for each block of chains | 4 bytes, and the slack of its growth | A cache miss for each close, and allocations |
| A second dense table | About 24 bytes, since a block stays while any of its chains closes | |
| **The mark stays in place, with a tag of its minute in 3 spare bits** | 2 bytes | A scan of each stream once a minute, which also does the compaction that each close used to do |

`BenchmarkClosedIndexes` closes 8,192 chains a second with 896,000 open. All marks of that shard took at most 8.9 MB, of which the closed ones are 5.9 MB (derived), or 94 MB for one replica of 16 shards.
In three runs the ticks cost 24, 26 and 35 ns for each closed chain, and the longest took 13, 13 and 21 ms. That benchmark has a shard's whole load in one stream. With 16 shards, the scans are a second apart and each is a sixteenth of that.

`BenchmarkApply` with batches of 64 has no ticks. The table has the CPU time inside `Apply` in ns for each operation, from profiles of five alternating runs of 8 million operations.
The host had a load average of 70 to 120 on 32 cores, so wall times varied fourfold.

| Commit | Runs | Median |
| --- | --- | --- |
| 0.5.0 | 543, 626, 694, 608, 565 | 608 |
| Before 849fafda | 650, 633, 659, 548, 590 | 633 |
| 849fafda | 723, 669, 653, 514, 624 | 653 |

The medians differ by 3%, and the pairs by -6% to 11%, so the cost is not resolved from the noise. With the ticks, it is at most a few percent more. `TestApplyDoesNotAllocate` passes unchanged.
A reply grows by 3 bytes for each result, and 2 for the message.

## Counterexamples to the first design

**Every page visit would have ended with unknown earnings.** A page sends its final redemptions as it closes, and repeats them at its next visit, long after the 5 minutes. "No index means unconfirmed" made that the ordinary case, and `flush` would have failed.
A chain's tokens are finalized only with the highest of them, so it is enough to know that a final redemption closed the chain. Only a restore closes a chain in another way. The reply therefore has `was_finalized`, which needs no state and lasts until the seal.
I first made every closed chain from before a restore answer `chain_lost` instead. That changed the answer for HTTP callers and was still wrong with a broker of 0.5.0, so the fact got a field of its own.

**Certain losses became unknown.** If a restore lost a chain's redemption, 0.5.0 proved the loss from the earnings. Now `chain_lost` states the index 0 if the shard has credited nothing under that ID. A higher mark is not stated, since two histories can give one ID to two chains.
For a short time the client also counted acknowledged tokens above a stated index as lost. That was true, but the tests and the manual count only unacknowledged tokens as lost, so it was removed.

**An orderly end hid a lost token.** A payer submits its last token only after a broken pair, since doing so always would double the final redemptions. But the uploader's close looked the same whether the token had arrived or the drain had timed out.
The uploader now answers `Settled` with its own, and without that answer the payer submits. That costs the uploader one round trip at the end of a pair, and raised the peer protocol to version 3.

**A stale receipt was acknowledged again.** The generative test in `test/payments` found that `Acknowledged` followed from a receipt that a restore had made untrue. It now follows only from the reply at hand.

## What it costs

Expired tokens are always unknown, where 0.5.0 could often call them lost. The payee of a broken pair always waits the whole 30 s, since no release ends the wait.
A payer that gets no reply in time cannot know its charge, so `spent` is an upper bound until then.
