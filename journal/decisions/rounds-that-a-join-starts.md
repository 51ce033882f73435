# Rounds that a join starts

This changes the timing of [the broker's round](broker-rounds.md) and of [the two lanes](two-lanes.md).

## Problem

With the sealed login, a first commitment needs three round trips, which is 120 ms. Its goal is a p99 of 180 ms, so 60 ms remain for the wait for a window and for all work.
A trace of the joins, with the round 3 ms after the window's end, showed 27 ms from the gateway's poll to its reply at the median. The search took 4 and the round 3 to 6.
The rest was two margins: the round waited for the slowest gateway, and the gateway polled for replies only when nine rounds in ten had ended.

## Options

Each row is one finale of 60 s, with the full finale's rates of joins and exits, at scale 0.1 and with the real-network flags. Two ran at a time, on 16 virtual cores each, where the generators
lagged by 9 to 13 ms at the p99 and added to every latency. Two runs of one setting differed by 2% in CPU time. All rows have the earlier polls described below.

| Window; slow period | The round starts | CPU, s | First commitment, p50 and p99 | Redemption, p99 |
| --- | --- | --- | --- | --- |
| 50; 100 ms | 7 ms after the window, as in 0.5.0 | 73.9 | 182, 236 | 190 |
| 50; 100 ms | With every join, as in the prototype | 77.3 | 172, 229 | 178 |
| 50; 150 ms | After 2 ms, or with a late join | 71.7 | 178, 238 | 236 |
| 48; 144 ms | The same | 70.8 | 178, 231 | 225 |
| **40; 120 ms** | The same | 72.7, 74.2 | 170, 221 and 227 | 199, 199 |
| 40; 160 ms | The same | 70.7 | 170, 229 | 244 |

- **A round for every join** cost the brokers 16%. Each host's joins, and each broker, then start rounds at their own times, and every round is a sync on three replicas.
  A shorter window gave the same latency for no CPU time.
- **A period of 160 ms** saves about 3%, but leaves 6 ms to the limit of 250. A valid run matters more.

## Decision

- The round of a window starts 2 ms after its end, and all brokers and gateways share it. A join that has missed it starts a round at once. Any viewer can claim to be a joiner, so joins start at most one
  round in each batch window. That makes the short margin safe, also between hosts whose clocks differ.
- A process that accepts connections first polls for replies at their median time, and then every 2 ms. Together, the two changes took the time from the poll to the reply from 27 to 13 ms at the median.
- The default window is 40 ms. The slow period is the most whole windows within 150 ms, so a cluster whose file still says 50 ms gets 150. Large clusters keep 100 ms, since their rounds are slower.
- Raft's ticks and the settlement wait for the next window or period, so they cause no wake-up of their own with any window.

[The profile](profile-of-0.6.md) has the result on a machine that ran nothing else.
