# Faults of a deployment

## Two intact disks of three

With one broker dead, a rebooted second one waits, because it cannot know that its disk is current. That rule stays. The documented deployment
has four brokers, so the dead one's replicas are rebuilt after a minute. A power loss after which one broker stays down still needs an operator.
Starting that broker with an empty disk loses nothing only if *every* waiting shard has a majority of other disks, so `status` checks all of them before it says so.

## A silent name server

A resolver waits 5 s for a silent server, and the dials between nodes time out after 0.7 to 3 s, which cancelled the lookup each time. Longer timeouts
would slow every failover. A cache with a fixed lifetime would delay a pod's new address. So each dial starts or joins a lookup that outlives it, and
waits 50 ms for it before it uses the last addresses. An outdated address is harmless, since the certificate names the broker. With lookups of 1.4 s and dials of
0.7 s, 0.3.0 did not connect in 30 s; the whole test now takes less than 2 s.

## Leaked admin connections

With a limit of 256 files, 0.3.0 stopped accepting at the 239th connection. An idle timeout bounds nothing against a fast leak, and a listener that blocks at a limit
would let the leak lock out readiness probes and operators. So a new connection at the limit evicts the longest idle one.

## Certificates

`status` skipped the public certificate, where a fixed 30 days would warn before each automatic renewal. The last sixth of the lifetime comes after those issuers' third.

## The load generator

With 100 ephemeral ports in a network namespace, `bench` of 0.3.0 waited for two minutes and then reported a timeout. The test needs a gateway on `[::1]`, since viewers
have 250 source addresses on IPv4's loopback. Its failure to fund 20 million accounts was a fault of the [brokers](bulk-writes.md).

## Kubernetes

| Option for upgrades | Result |
| --- | --- |
| `OrderedReady` | The first broker is never ready without the others, and the field cannot be changed later |
| A hook that checks the brokers first | It misses a broker that fails during the upgrade |
| **`OnDelete`, and a script that evicts each pod** | Chosen: the API server enforces the disruption budget at each step |

The test runs the real API server and controllers, and starts from the chart of 0.3.0. That showed that Helm 4 cannot make this change: the server has stored a default
`rollingUpdate`, which `OnDelete` forbids. `rollingUpdate: null` in the template did not remove it. The upgrade therefore needs one `kubectl patch`, and without it
the brokers stay unchanged.

Restored disks needed no new code: `join` already reads standard input, which `kubectl attach` supplies to the init container. No pod has run, so only the
container's command is tested.
