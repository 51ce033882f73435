# Spreading the work that nobody waits for

## The problem

In [every burst and failure](burst-baselines.md), the gateway hosts ran out of packets, because each client reacted at once: it closed, retried, dialed or paired in the second in which
its whole audience did. At a budget of 0.75 packets for each viewer-second, 0.5.0 passed only `exits`.

## The design

Package `internal/viewer/timing` decides when a client sends and dials. Its `Schedule` is a value that includes its random generator, so `Apply(event, now)` is a pure function, and the tests
check whole distributions over 1,000 seeds. The client supplies one further input, the urgency: whether a caller is blocked, or a player has no funded pair. A frame carries all pending work, so one
urgency for the whole viewer is enough. [The manual](../../docs/client.md#bursts) has the rules.

- **The surge needs no change to the pairing policy.** The client holds the candidates of the `Join` until their time, and later searches share that reply. Each gateway process detects the surge by itself, against the
  audience that it has had for 30 to 60 s. A load driver's set-up has no such audience, and so is not delayed. Neither is the first crowd on a new cluster.
- **A leaver needs no message.** It stays an ordinary uploader until 1 s before its next frame. A withdrawal would cost the frame that lingering saves. Declining new pairs meanwhile was not tried.
- **Trackers needed no change.** A gateway withdraws a viewer whose connection ends, and a tracker leaves out the viewers of a silent gateway.
- **`bench` hid part of the cost.** It counted no pairs or payments as due while a viewer had no gateway. It now does, except in a `disconnect` event.

## Results

The method is that of [the baselines](burst-baselines.md). The table is of commit 81ee2780, which lacked the pause of new pairs, with seeds 1 to 3. About 26 scenarios ran side by side on 32 virtual cores, with a generator lag of at most 13 ms.

| Scenario and budget | 0.5.0 | Passes | First commitment, p99 | Peak ratio under the budget |
| --- | --- | --- | --- | --- |
| `exits`, 0.75 | Passes | 3 of 3 | 0.25 to 0.27 s | 1.27 to 1.32 |
| `exits`, 0.39 | Fails | **1 of 3** | 0.45, 87 and 18 s | 1.37 to 1.58 |
| `burst`, 0.75 | Fails | 3 of 3 | 0.25 to 0.30 s | 1.48 to 1.76 |
| `flash`, 0.75 | Fails | 3 of 3 | 0.36 to 0.63 s | 2.62 to 2.84 |
| `slow-broker`, 0.75 | Fails | 3 of 3 | 0.25 to 0.32 s | |
| `zone`, 0.75, with the prompt dial below | Fails | **2 of 3** | 0.56, 0.46 and 2.4 s | 1.43 to 1.55 |

With the pause of new pairs, an earlier build passed `exits` at 0.39 in its only run. The final client (6f563007), with the gentler admission, ran only `zone` at 0.75: it passed with seeds 1 and 3, with a p99 of 0.69 and 0.79 s. The lowest passing budgets were not searched, and `sim` was not run.

These scenarios inject their faults from outside the workload, so `latency_ms.deferred` and `latency_ms.reconnect` have no samples, and the delayed requests count as opens and redemptions. In one run of `flash`, their p99 was 0.26 and 17.6 s.
A reconnection now takes up to 55 s by design.

What each change gained by itself, in one run each:

| Change | Gain |
| --- | --- |
| Retries and reconnections | `slow-broker` passed at 0.75 with a p99 of 0.79 s, before brokers handed over their shards. The killed gateway of `flash` causes 1.5 times the steady packets, and caused 13.5 times |
| Half of the leavers linger | The peak ratio of `exits` without a budget fell from 1.66 to 1.28 |
| The surge | It was not run alone. The joins of `flash` peak at 2.7 under the budget, and had 4.05 without one |

## A silent gateway: waiting was the wrong guess

The first design made no speculative dial for background work until a request had waited for 30 s. A fixed wait does not spread anything. It left the other hosts idle for 30 s, and then added the dials to the exits.
The viewers of a silent host notice it with their own frames, which are spread over a period already.

| `zone` at 0.75; the dial follows an unanswered frame after | Passes | First commitment, p99 | Peak ratio | Token age, p99 |
| --- | --- | --- | --- | --- |
| 30 s | 0 of 3 | 59, 8.9 and 28 s | 2.24 to 2.32 | 83 to 111 s |
| 30 s, with admission by share at a threshold of 100 ms | 0 of 3 | 46, 45 and 74 s | 2.15 to 2.26 | 85 to 127 s |
| 30 s, and admission ignores one queued second and then falls by 20% | 2 of 3 | 56, 0.63 and 0.82 s | 2.16 to 2.26 | 78 to 118 s |
| A uniform 3 to 58 s | 0 of 3 | 2.6, 1.0 and 4.7 s | 1.98 to 2.02 | 83 to 85 s |
| The same, with that admission | 0 of 3 | 39, 2.6 and 2.5 s | 1.89 to 2.08 | 81 to 95 s |
| **3 s** | 2 of 3 | 0.56, 0.46 and 2.4 s | 1.43 to 1.55 | 55 s |

The prompt dial made no collapse at a budget of 0.35 worse: `exits` missed 2.1 to 4.0% of its payments with it, and 2.7 to 3.8% without. So it stays, together with the gentler admission.
The order of this scenario's two events favours it, since most viewers have moved before the exits begin. Background work still waits for 27 s before it dials because of an outage of the ledger.

## Retries must share their time

The first design spread each refused request, but left each its own back-off. A viewer has dozens of pending requests in an outage, one for each cancelled chain. In 7 minutes without a broker, viewers sent 0.13 frames a second,
which filled a budget of 0.75, and payments were normal only 105 to 120 s after the brokers' return. Now all refused requests share one time, except that a blocked call keeps its own, so that nothing delays a purchase.

That did not end the problem. With it, at commit 6f563007, viewers still sent up to 0.08 retry frames a second, where the rule allows about 0.03, and the budget was full again.
After the brokers' return, the viewers' new pairs filled the budget too. Payments reached 96% after 100 to 110 s, and first commitments were normal after 110 s, so **the goal of 90 s is missed** at this budget.
The run had no violation and no refused redemption, and left 19 redemptions in wallets. It was not run without a budget.

### The rest came from joiners and leavers

The rate of 0.03 holds only for a series of refusals that is minutes old. An awaited series starts at 100 ms, and reaches its limit after 220 s. Each joiner starts one, and so did each call of `Close`.
`TestFramesInABrokerOutageAreBounded` in `test/payments` runs real clients and pairing planners against the real hub in virtual time, without a packet budget. The ranges are of the mean of 8 viewers, in 10 runs.

| Frames in an outage of 7 minutes | Before | After |
| --- | --- | --- |
| A viewer that stays | 11.9 to 13.6 | 12.4 to 13.1 |
| A viewer that closes after 3 minutes, from that call | 23.1 to 25.4 | **7.9 to 8.9** |
| A viewer that joins as the outage starts | 35.1 to 37.4 | 35.2 to 37.0 |

`Close` still retries at once, but now keeps the age of the series. So a `Close` with a deadline of seconds may make only that one attempt in a long outage, and then leaves its tokens in the wallet.
A refusal that arrived more than 65 s after the previous one also started a new series, which a congestion can cause. The gap now ends when the frame leaves. Only a table test covers that change.

**The joiners' frames remain.** A joiner does not know the age of the outage. A gateway could name it in the retry time, but that would delay first joins and purchases by up to 55 s after the brokers' return.
During the outage of the run above, viewers sent 313,000 frames, of which 212,000 counted as retries and 73,000 as exits. The rate of 0.03 explains 97,000 of those retries, and its 3,378 logins at most 78,000 more.
The remainder is not traced. The count of retries includes every frame that leaves while a retry is ready, whatever has forced it. The run also had 8,900 reconnection frames, each of which stands for a dial of about 24 packets.
The scenario was not run again, so it is unknown whether the outage still fills a budget of 0.75.

The pairing after the outage is unchanged. The budget was full while those pairs formed, so spreading them would not clearly end it sooner.

## The standby reserve

Exits raise a viewer's churn, and so its reserve. Two rules kept it from growing, in one run of `exits` each without a budget. The counts are of seconds 30 to 110.

| The reserve | Opens | Frames of replacements | Packets | Peak ratio |
| --- | --- | --- | --- | --- |
| **Follows the churn** | 59,948 | 5,262 | 164,938 | 1.28 |
| Never exceeds a new viewer's | 54,624 | 6,612 | 166,873 | 1.33 |
| Follows the churn of the period before the last | 54,859 | 6,571 | 164,005 | 1.31 |

A standby chain shares a frame, whereas a replacement without one forces a frame. So a smaller reserve saves the ledger 9% of its opens, and the gateways nothing. The reserve is unchanged, and
[the last rule](../../experiments/reservegrowth/README.md) is an experiment.

## All changes together

These runs are of commit 20e66e3b. Up to 21 ran side by side on 32 otherwise idle virtual cores, and none had a violation. Each cell gives the first commitment's p99. A budget of 0.75 has seeds 1 to 3, and a lower one seed 1.

| Scenario | 0.75 | 0.6 | 0.5 | 0.4 | Lowest budget that passed [before](burst-baselines.md) |
| --- | --- | --- | --- | --- | --- |
| `exits` | 0.25 to 0.26 s | Not run | Not run | At 0.39, 0.48 to 0.55 s with three seeds | 0.6 |
| `burst` | 0.25 s | 0.29 s | 0.52 s | **Fails,** 87 s | 1.0 |
| `autoplay` | 0.25 s | 0.28 s | 0.31 s | 0.34 s | 1.5 |
| `flash` | 0.36 to 0.41 s | **Fails,** 45 s | **Fails,** 153 s | **Fails,** 164 s | None up to 5 |
| `zone` | 0.49 to 0.53 s | **Fails,** 128 s | **Fails,** 141 s | **Fails,** 162 s | 1.0 |
| `slow-broker` | 0.25 to 0.26 s | 0.32 s | 0.32 s | 0.39 s | 1.0 |

So all six pass at 0.75, and `exits` at 0.39. The two that fail at 0.6 are those that lose a gateway host. `burst` was not run with every leaver closing at once.
