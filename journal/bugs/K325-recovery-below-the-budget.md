# K325: a burst that exceeds the packet budget recovers too slowly

Found with the scenarios of [the baselines](../decisions/burst-baselines.md). It is not fixed.

**How it shows.** At a budget of 0.35 packets for each viewer-second, the goal is normal service within 120 s of a burst's end. After a million exits, payments needed 100 to 135 s and first commitments 110 to 145 s.
After the loss of one of three gateway hosts, neither was normal at the end of a run of 240 s. At 0.75, the service needed 110 s after 7 minutes without a broker, against a goal of 90 s.

**Cause.** Nothing moves connected viewers to a host that has restarted, so the other hosts stay above their budget. During an outage of the ledger, each joiner starts with prompt retries, and sends 36 frames in 7 minutes, against 13 for a viewer that stays.
After the outage, every viewer forms its pairs again at once, since a player without a funded pair counts as waiting.

**Partly fixed.** `Close` no longer starts those prompt retries again. In virtual time, a viewer that closes 3 minutes into the outage sends 8 to 9 frames in the other 4, and sent 23 to 25. The recovery times above were measured before this change.

[The client's controllers](../decisions/client-controllers.md) and [the spreading of bursts](../decisions/spreading-bursts.md) have the measurements.

## With the cheaper frames

The steady load has fallen to 0.17. Each figure is one run at scale 0.004.

- **`exits` no longer collapses at 0.35.** The p99 of its first commitments is 0.30 s, and it misses 0.2% of the payments.
- **`flash` and `zone` still miss the goal.** Their queues drain after about 80 s. At second 240 they make 95% and 94% of the payments, and `flash` has 83% of its viewers connected. Neither had a violation or a pending redemption.
  [An earlier postponement of replies](../decisions/gateway-controllers.md#an-earlier-postponement) did not change that.

**The cause above was partly wrong.** The viewers that remain fit their hosts now, and in `flash` the restarted host fills through their own reconnections. The time goes to the collapse itself, and then to connected viewers that replace their pairs with the spare packets, while admission stays at a few connections a second.

### The untraced retries of an outage

A log of each frame with the age of its series showed that any successful reply restarted the series. `isRepeated` is true for every request that has been sent, and a gateway issues tickets without a broker.
So each viewer repeated its prompt retries whenever it renewed its ticket. `TestTicketRenewalDoesNotRestartTheRetriesOfAnOutage` counts 121 to 140 frames in an hour, against 275 to 309 before.
The test of `test/payments` has no tickets, which is why it never showed this. In the last minutes of an outage of 7 minutes, retries fell from about 700 to 455 frames a second, and packets from 0.7 to 0.5 for each viewer-second.

**The recovery became slower, and misses its goal of 90 s.** The times are from the brokers' return until 97% of the payments are made and first commitments take at most 1 s, at a budget of 0.75.

| Client | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 80 s | 115 s | Not run |
| After | Over 125 s | Over 120 s | Over 125 s |

The last three runs ended with 96% of the payments. The p99 of the generator's lag was 11 and 89 ms before, and 50, 410 and 37 ms after. No run had a violation or a pending redemption.
The likely reason is that the needless retries had kept the hosts congested, so that admission was limited and TCP had longer timeouts when the brokers returned. That was not traced.

Two bursts remain, and each fills the budget.

- About 40 s into the outage, every viewer dials another host within one period, to learn whether that one reaches the ledger. Its gateway already knows that (`isOutageShared`), but the protocol has no field for it.
- At the return, each viewer pairs as soon as its retry succeeds. Retries wait for 14 to 55 s, so they arrive at 1/34 of the audience a second at first. The pairs of 9,200 viewers need about 50 s of the spare budget, so that rate forms a queue, in which the next 50 s form few pairs.
  Spreading the first pairs after a long outage evenly over about 65 s should avoid it, and was not built.
