# A fleet that one person can run

## Problem

A full-size deployment of 0.2.0 had 149 processes, each listed in `chunkpay.toml` with its own address and certificate, and took
about 300 steps. Its recipe put the ledger's signing keys under the user of the internet-facing gateway. Default nginx could not
reach a gateway at all, because it offers only TLS 1.2 to an upstream.

## Decisions

**One identity for the pool.** A certificate for each host needs either the operator's key at each join or an enrolment service with
the authority's key online. Gateways are interchangeable and already share the public key and `ticket.key`, so a leak of one host costs the
same rotation either way. All hosts therefore share `gateway-0`, and one file serves an autoscaler or a Kubernetes Secret.

**Each process binds the port itself,** with `SO_REUSEPORT`. Two other designs were rejected without being built. One inherited socket
wakes every process for each connection. One inherited socket for each process keeps a dead process's share queued until it restarts, and Go
enables TCP keep-alive on every connection of an inherited listener. The kernel does keep assigning connections to a hung process, so the
supervisor kills one that misses five probes. A child drains when its standard input closes, and so never outlives its supervisor.

**The process count** is one for each core, times what the open-file limit needs to reach 55,000 connections on that core. The figure
is the full-size audience divided by the cores in the target, with slack. It is a budget and not a measurement.

**Registration is soft state** in the brokers, for `status`, Prometheus and the rotation of the authority. Replicating it would put every host's
start and stop in the log, and no request needs it.

**A gateway refuses to start beside privileged keys.** A warning would have left the old recipe running. The cost is one upgrade step.

**Proxies need no setting.** From a private address, a gateway looks at the first bytes: a PROXY header, TLS, or plain HTTP. A viewer behind a
proxy that passes bytes through could forge a header, but the address only selects a queue for logins. TLS 1.2 stays in `crypto/tls` on
goroutines, since a second record layer of our own is not worth its risk.

## What went wrong

- The first plan for idle timeouts was a heartbeat of 47 s, because HAProxy's packaged configuration closes after 50 s, not 60 s like nginx. A test
  with the real HAProxy showed the close. Viewers exchange a frame every 55 s, so that heartbeat would have added a ping and a pong to every cycle. A gateway
  now sends an unsolicited pong, which has no answer, and only to proxied connections.
- Rolling restarts began to fail single requests with `EOF`. Authentication removed the header `Connection: close`, including the one that the drain had set.
- Bare nginx 1.22 does not offer TLS 1.3 to viewers either, so the example sets `ssl_protocols`.

## Result

`scripts/rehearse-deployment.sh` took 3 brokers and 8 gateway hosts, with 6 processes each, from nothing to a deposit in 8 commands and 11 s. Three of the commands are loops over hosts.
