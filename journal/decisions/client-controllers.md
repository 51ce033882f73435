# Which of the client's overload controllers remain

## The problem

The client of 0.5.0 had six reactions to a collapse. Once it [spreads its bursts](spreading-bursts.md), some should be needless. A scenario that passes forms no long queue, so they were switched off
in turn where the budget is too small: 0.35 for 240 s. The steady load is 0.26 to 0.29, so this budget is within a fluctuation of a collapse even without an event.

## Measurements

Each cell has seeds 1 to 3. The first six rows are of commit 3686c63c, and the last two of 81ee2780. In all of them, background work dialed only after 30 s of silence.
"Late" is the last second with a first commitment above 1 s, and the burst ends at second 60. "Normal" is the second from which 97% of the payments are made.

| Switched off | `slow-broker` collapses | `exits`: payments missed | Late | Normal | `flash`: joiners unmatched from second 180 | Connected at the end |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 1 of 3 | 7.8 to 10.1% | 144 to 147 | Never | 0% | 81 to 84% |
| The pause of pairs after a slow reply or `overloaded` | **3 of 3** | 9.5 to 10.3% | 141 to 154 | Never | 0 to 3% | 81 to 82% |
| The pause of up to 4 minutes behind a long queue | 1 of 3 | 4.9 to 5.7% | 162 to 171 | Never | 5 to 11% | 76 to 79% |
| The pause after a slow admission | 0 of 3 | 5.9 to 7.2% | 149 to 155 | Never | 22 to 39% | 72 to 74% |
| The pause of the backlog | 2 of 3 | 8.2 to 9.5% | 163 to 164 | Never | 1 to 7% | 78 to 80% |
| The pause of speculative dials after a late reply | 0 of 3 | 7.2 and 10.8% | 154 and 155 | Never | 0% in the one run that ended | 79% |
| All, except that last pause for awaited work | 1 of 3 | 2.7 to 3.8% | 190 to 195 | 160 to 165 | 71 to 82% | 57 to 58% |
| The same, with a pause of pairs of 27 to 55 s after a reply of 0.5 s | 0 of 3 | 4.4 to 5.8% | 170 to 205 | 195 | 34 to 51% | 65 to 68% |

Without the pause of speculative dials, 6 of the 9 runs of `exits`, `flash` and `zone` had not drained after 400 s. Without the pause of the backlog, two runs of `zone` had not.
The three short tests of `scripts/test-overload.sh` passed three times each on both commits.

## The decision

- **The short pause of pairs stays,** since it keeps a short queue from becoming a collapse. It no longer applies to a viewer without a funded pair: an outage of the viewer's own network looks the same, and kept it from its uploaders for 30 s.
- **The pause of speculative dials stays,** with one probe that ends it.
- **The two long pauses of pairs and the pause of the backlog are deleted.** This is a trade-off. They let joiners in about 45 s sooner, but kept payments below normal until the end of every run that collapsed, and tripled
  the missed payments of `exits`. The origin serves a joiner either way, and offload is what the service is for. The first of them also needed Linux, so no browser had it.

Deleting the short pause too was a wrong guess, which one pair of runs of `burst` had suggested.

## What is not solved

No variant has both payments and first commitments normal within 120 s of the burst. `flash` and `zone` had not recovered by second 240 in any variant. In both, two hosts carry the viewers, with a budget of 2,150 packets a second together.
In `flash`, that is less than the steady load of 2,400, and nothing moves connected viewers to the host that has restarted. In `zone`, it leaves about 750 for 3,000 reconnections of 25 packets each.

In `zone`, 200 to 320 redemptions were outstanding at the end with every controller, and 660 to 2,100 with none. That sweep added violations and pending redemptions together. Three separate runs of `zone`, one of them with the final client,
had no violation, and left 339, 1,650 and 1,387 redemptions in their viewers' wallets, for the next session. So the deletion also costs leavers a later redemption in a collapse that lasts for minutes. [K325](../bugs/K325-recovery-below-the-budget.md) lists what is open.
