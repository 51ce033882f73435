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
