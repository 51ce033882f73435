# When a client changes its gateway

The first client changed its gateway only when the connection ended or a reply took 10 s. Two faults showed that this was not enough.

## A gateway that is cut off from the brokers

Such a gateway answers every ledger request promptly with `unavailable`, so its viewers retried there for as long as the partition lasted, while other gateways worked.

The client cannot tell this from an outage of the ledger, in which moving helps nobody, costs a TLS handshake for each viewer, and splits the swarms.

| option | verdict |
| --- | --- |
| Move at the first `unavailable` | Not built: each leader election would start a reconnect storm. |
| The gateway closes its connections when it reaches no broker | Not built: in a ledger outage every gateway would do so, and peer discovery would stop with the ledger. |
| **Move after 10 to 40 s of nothing but `unavailable` or `unknown`, doubling up to 10 minutes** | Chosen. The longest stall of `faults.json`, 7.5 s, moves nobody. On a simulated clock, an outage of one hour costs a client at most 30 dials. |

Chains are opened a minute ahead, so existing pairs keep paying during the delay.

## A gateway that crashed and came back

In `flash-failover.json`, first commitments took up to 12 s and 19 s *after* the killed gateway was back. Its swarms had moved to the fallback and stayed there, while each new viewer went to the title's own gateway and found it empty.
With sessions of 40 minutes, a small title would have stayed split for about that long.

A client on a fallback now probes its title's gateway after 15 to 60 s, with back-off, and leaves its working connection only when the probe succeeds. A full gateway refuses the probe before the handshake.

This bounds the split but does not remove the outliers: a joiner in the first seconds after the restart still waits for the first uploader to return (14 s at worst in the next run).
Probing sooner would hit a restarting gateway with its whole audience at once. The origin serves the joiner meanwhile.

## A gateway host that loses power

Such a host sends no reset. In a full-size finale, its idle viewers noticed only at their next request, and a request waited for 30 s. The goal is a return
within 15 s, without more frames from viewers. The difficulty is that a lost host looks like a [congested network](congestion.md), where reconnecting is the worst response.

| Option | Outcome |
| --- | --- |
| A heartbeat frame every 10 s | Not built: 0.1 frames per viewer-second is twice the whole budget |
| `TCP_USER_TIMEOUT` | Not built: it shortens the 30 s that a congested connection needs, and below the idle time it allows one probe |
| Keep-alive that ends the socket: 8 s idle, then 3 probes 1 s apart | Withdrawn. Behind a queue of 4 s it ends every idle connection |
| **Keep-alive that ends nothing.** After 13 s without an acknowledgement, read from `TCP_INFO`, or 3 s without a reply, dial another gateway once, and move only if it accepts within 0.9 s | Kept. A congested network fails that attempt, and the old connection stays |

The rig of `scripts/measure-congestion.sh`, at scale 0.004, one run for each cell, on a busy host. At 1,500 packets a second with a queue of 100 ms, `reconnect.json`
had nothing pending before the change, and **81,360 redemptions pending** with the keep-alive that ends the socket. At 3,000 packets a second, nothing stayed pending:

| Workload, queue, figure | Before | Kept, without its probes | Kept |
| --- | --- | --- | --- |
| Burst, 4 s, redemption p99 | 84 s | 83 s | 94 s |
| Burst, 100 ms, redemption p99 | 33 s | | 35 s |
| Reconnect, 4 s, return p99 | 96 s | 24 s | 52 s |
| Reconnect, 100 ms, return p99 | 26 s | 18 s | 50 and 53 s |

So the probes are not free: on a link that is short of packets, they double the time to recover. "Before" also lacks other changes to the gateway and the generator. Three runs with the short
queue, and one before them, reported `unbalanced`, with less escrow than expected. The verifier then could not see a gateway's cancellation of an unused chain; two runs after its correction had none.

On real machines, with 207,000 viewers on one gateway host, one run with probes and one without, the gateway processes used 0.66 and 0.68 cores, and the host, with kernel and tunnel, 1.92 and 1.86.
With probes, a host received 0.18 packets per viewer-second.

Wrong guesses, from a finale at scale 0.1 that lost one gateway host of four:

- The attempt first had 1.5 s for the whole handshake, and 2.5% of the viewers returned only after 15 to 38 s, mostly at the 30 s of the reply timeout. One generator host was too busy
  for that limit, as a gateway could be. Now only the TCP handshake must be prompt.
- Joiners that drew the dead host would wait for the dial timeout of 8 s. A second TCP handshake after 250 ms gave them a p99 of 530 ms, so it now starts after 150 ms.
  In the congested burst, those handshakes and their retransmissions raised the p99 to 124 s. Each now sends one SYN, and none follows a timeout.

Browsers can neither set keep-alive nor read `TCP_INFO`, and the client does so only on Linux and Android. Elsewhere it moves 3 s after its next request, if the whole handshake fits in 0.9 s.
Until then it only misses offers that come through the tracker. A proxy hides the gateway's silence from every client's probes, so `deploy/haproxy.cfg` closes the sessions of a host that fails its check.
Neither was measured under a power loss.
