# Making overload end

Partly replaced by [Which of the client's overload controllers remain](client-controllers.md).

## Problem

With a packet budget of 1.5 times the demand, 30 s of congestion started a collapse. Five minutes after it, 1,970 of 8,350 viewers were
connected behind a queue of 0.1 s, and 647 behind one of 2 s. [The earlier fixes](congestion.md) had only lengthened the timeouts that turn
connections into handshakes.

![Useful work against offered load](overload-goodput.svg)

Each point is 10 s of the 310 s after the congestion, from one run for each queue and version.

## Method

`scripts/test-overload.sh` runs 8,000 viewers through one queue for both directions. The budget follows the demand that each run measures:
3,680 packets a second before, and about 1,780 in the end. The protocol became lighter between the steps below, and each step made several
changes. **So the gain of most single changes is not known.** Each cell is one run on a shared host.

| Step: seconds until 95% are connected with a p99 of 500 ms | 0.1 s queue | 2 s queue | HAProxy, 0.1 s | HAProxy, 2 s |
| --- | --- | --- | --- | --- |
| Before | over 310 | over 310 | not run | not run |
| Keep links, drop SYNs, back off by cost; stopped after 155 s | recovered | over 155 | over 155 | over 155 |
| Single SYNs, rare speculative dials, no Pings, no guaranteed rate in saturation | 59 | 154 | 136 | over 310 |
| Always pause the backlog; no proxy keep-alives in saturation | 77 | 122 | 110 | 201 |
| Pause only while a probe is slow; no directory fetch after a timeout; fewer probes | 86 | 106 | 111 | 235 |
| **Longest back-off from the second timeout** | 77, 90, 80 | 126, 125, 117 | 102 | 272 |

The last step is a trade-off behind HAProxy. After a restart of all gateways, 99% returned in 430 s; before it, they had not after the 395 s
that were observed, so it may have gained nothing. With the short queue, 99% took over 300 s instead of 114 s.

## Options that lost

| Option | Outcome |
| --- | --- |
| TCP retransmissions as the signal | Not built. A proxy hides them, and a few viewers can cause most of them. WebSocket pings to random accounts have neither fault |
| A guaranteed rate of accepted connections, always | With a round trip of 4 s no dial completes, so the gateway saw no accepts and opened the filter. SYNs, their answers and resets were 1,326 of 3,863 packets a second |
| A speculative dial every 24 s, with two SYNs | Behind HAProxy, which answers every SYN, those three kinds were 3,315 of 4,473 packets a second |
| Count an unanswered earlier probe as late again | Connections in TCP back-off seem to have kept the gateway throttling: 7,160 viewers and falling, at a p99 of 127 ms |
| Always pause the backlog after a late reply | After a total cut, redemptions had a p99 of 50 s. With one small request to test the link first, 193 ms |
| Fetch the directory after any failure | Under CPU overload, about 240 handshakes a second connected about 80 viewers. Abandoned dials were part of that |
| Serve handshakes newest first, always | At set-up, the last of 24,000 viewers connected after 86 s, and nearly all others within 30 s. A queue under 1 s is now served in order |
| Exempt only proven balancers from the SYN filter | Not built. A TCP health check that ends with a reset never reaches `accept` |
| HAProxy with the kernel's default retransmission delays | After a cut, opens and redemptions had a p99 of 18 s, against 188 ms without the proxy |
| [Start a shard's limit at 64 KiB](../../experiments/initiallimit/README.md) | First commitments in a 5 s burst: p99 5.3 to 2.0 s short of bandwidth, 1.5 to 1.2 s short of CPU. Still a miss, and a healthy shard then refuses bursts |

## Wrong guesses about the rig

- Two rounds of runs were useless, because the host was saturated and set-up overran the start time.
- A collapse under CPU overload was the generator's: with one source address, it spent 87% of its CPU searching for free ports. Its late
  pongs then made the gateway throttle. Any starved generator has that effect.
- Clients cannot count who is connected after a restart, since the full link drops most resets.
- First commitments had outliers of 2 s without any overload. They vanished once every viewer could upload.

## Proxies, and hosts that are short of CPU

At full size, handshakes from 40 addresses saturated hosts whose CPU went mostly to other programs, and no signal acted. These steps followed, on 8-core machines with up to four runs each.
The plot above precedes them. Each cell gives the seconds until 95% and 99% are served; "never" means not within 310 s, with redemptions pending.

| Step | Direct, 0.1 s | Direct, 2 s | HAProxy, 0.1 s | HAProxy, 2 s | nginx, 0.1 s | nginx, 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| A: pace handshakes by the probes' delay, count crowds by accounts, exempt health checks | 94, 96 | 147, 155 | 102, 275 | 201, never | 204, never | 248, never |
| B: gateway and client wait 4 minutes; a late reply suppresses speculative dials | not run | 151, 156 | 92, 92 | 152, 156 | 149, 149 | 166, 166 |
| B with pauses of pairing three times as long (not kept: still a miss) | not run | 133, 147 | not run | 156, 156 | 137, 137 | 156, 156 |
| **B again, final; the worst direct run** | 91, 102 | 150, 160 | 107, 107 | 152, 173 | 151, 151 | 134, 134 |

Waiting is what helped behind a proxy: an open connection costs no packet, and needs no back-off. **The direct runs became slower**: 139 to 150 s with the long queue against 117 to 126 s, and 340 to 350 s after
a restart against 230 to 300 s. [The cause](#recovery-behind-a-long-queue) was not the pacer.
With B, the restart's count fell once by 3 viewers behind HAProxy, and by 94 behind nginx. The final runs had no dip, but no change was aimed at it.

| 540 joins a second: admitted, and the redemptions' p99 | Direct | HAProxy | nginx |
| --- | --- | --- | --- |
| Before, on another machine | 101, 385 ms | 74, 1.8 s | not run |
| A | 128 and 137, 393 ms | 63, 7.6 s | 118, 9.8 s |
| B, whose queue has no timer for each connection | not run | 100, 1.7 s | 210, 8.4 s |
| **HAProxy holds viewers while all hosts report a backlog** | 121 to 123, 422 ms | 101 and 118, 401 ms | not run |

Behind a proxy each joiner dials twice, and the waiting connections filled the gateways' limit, whose resets caused prompt retries. The first backlog check had no effect: HAProxy takes a check's state
from its last rule, which was a `set-var`. Two options were not built. An agent check that sets `maxconn` cannot know one proxy's part of a host's connections, and a short listen backlog would also drop a flash crowd.

## The handshake pacer

[The pacer](../../experiments/handshakepacer/README.md) was built for a crowd behind few addresses, on a host whose CPU goes to other programs. The join scenario with 40 source addresses is that case. Each pair ran side by side on a shared host.

| 540 joins a second: admitted, and the redemptions' p99 | With the pacer | Without |
| --- | --- | --- |
| First pair, on a nearly saturated host; without only its limit | 82, 582 ms | 111, 590 ms |
| Second pair; without its probes too | 114, 406 ms | 129, 385 ms |

It was removed, and counting a crowd by its accounts stays. The full-size case that it was built for was not repeated with it.

## Redemptions left pending behind HAProxy

The join overload ended with 19 to 59 of them. A trace in `Close` showed four viewers who had returned with a wallet, and whom HAProxy had held and closed twice. Each had 42 to 198 s of back-off left when the generator gave up. `Close` now restarts the back-off if it has tokens to
redeem, which costs what the next process would spend anyway. The next run ended with none pending.

## Recovery behind a long queue

Side by side, the build before step A took 110 s, step B 130 s, and step B without the pacer's limit 132 s. The first two had nearly the same count of viewers in every second. They differed in the queue while the joiners
returned: a p99 of about 0.4 s against 0.9 s. The controller filled the network until a ping took 350 ms, so either outcome was chance.

A capture at the router showed the 60 s before that. Of 2,700 packets a second, about 550 were duplicates and 1,200 acknowledgements. A first segment on a quiet connection is sent several times, since its timeout starts at 200 ms and the round
trip is 4 s. The clients' probes, which ask whether congestion has ended, were up to 170 of 370 new frames a second. Behind HAProxy, SYNs, their answers and resets took up to 1,000 packets a second.

| Seconds until 95% are served; one figure for each run | Direct | HAProxy |
| --- | --- | --- |
| Step B | 130 | 157 |
| Pause pairing for up to 90 s instead of 30 | 135 | |
| Retransmit at least every 5 s instead of 4 | 133 | |
| No probe, which fails the total cut | 105 | |
| All three | 138 | |
| Without the pacer; lower the share at a ping of 175 ms, if it is below 1 | 143 | |
| The same, with the second speculative dial after 77 to 307 s | 112 | 148 |
| The same, and no probe | | 142 |
| C: no probe if TCP has measured a queue; lower any share at a ping of 150 ms, for 2 minutes after congestion | 95, 104, 123 | 108 |
| C, with a backlog's pause of at most 40 s instead of 55 | 130 | |
| C, with pauses of pairing of up to 55 s | 102 | |
| C, with `tcp_synack_retries=1`; and with those longer pauses too | | 110; 99 |
| C, with `tcp_syncookies=2`; and with those longer pauses too | | 94; 95 |
| **C, only after saturation, and with half the guaranteed rate** | 96, 96, 102, 98, 109, 101, 110 | 118, 110, 115, 112 |

Single runs vary by 20 s, so only the last row is a firm result. In the captures, omitting the probe ended the saturation about 15 s sooner. TCP can replace it because timestamps time the copy that arrived: after a total cut that
round trip is short, and the probe is still sent. A shorter pause lost, because the backlogs returned together and saturated the network again. C's run of 123 s admitted about the guaranteed rate while its queue grew.

The stricter delay applies only after saturation, so that a busy gateway does not throttle a flash crowd. Unconditional SYN cookies end the retransmission of SYN-ACKs and gain about 15 s behind a proxy. They are not in the recipe, since they
affect every service on the host, and the goal is met without them.

## What remains

[The entry for 0.5.0](overload-figures-0.5.md) has the final figures.

- Behind a proxy and a queue of 2 s, the margin is 2 to 10 s.
- Behind nginx and a queue of 0.1 s, some redemptions waited for minutes. That was not traced.
- nginx has no backlog check, and nothing limits the audience to what the CPU can keep serving.
- One direct join overload had a p99 of 532 ms, with four such runs sharing the host.
- [First commitments](broker-overload.md) miss 500 ms in a burst of redemptions.
- Browsers were not run under congestion.
