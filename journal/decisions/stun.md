# STUN in the product, and what it costs

## Problem

No shipped viewer crossed a NAT unless its developer found a STUN server. Matching also needs each viewer's kind of NAT, which takes two ports. The manual guessed 200,000 requests a second for a million viewers, one for each end of a pair.

## What browsers send

One connected pair with one STUN URL was watched for 240 s with tcpdump, in the network of `web/test/site/nat-network.js`.

| | Requests for each connection and address family |
| --- | --- |
| Chromium | 13: one every 10 s for 120 s |
| Chromium, after `setConfiguration` has removed the server | 13 |
| Firefox | 1 |

So the guess was wrong by the keep-alives, and each further URL would have added as much again.

| Option | Result |
| --- | --- |
| Name both ports in every connection | Twice the requests, for nothing. A pair now asks one URL |
| Remove the server once connected | No effect, as above |
| Drop or refuse keep-alives at the server | Not built. The server would need state for each socket, the requests would still arrive, and a dropped one is repeated for 40 s |
| Restart ICE without a server | Not built. It costs a second offer and answer for each pair |
| **Predict the public candidate** | A NAT that keeps ports maps a new socket to the known address and the socket's own port, so the connection needs no server |
| **The same for a symmetric NAT** | Its port is useless to any peer, so a stable address is enough |

A wrong prediction costs a pair. So it needs three consecutive confirmations, lasts 5 minutes, and ends with any failed attempt and any new gateway connection.

The lab's `DURATION=240 swarm.mjs chunkpay:real:auto` has ten Chromium viewers, of which four have IPv6 and two a symmetric NAT. Its STUN requests were counted with tcpdump, in one run each.

| | Requests | For each viewer-second | Cores for a million viewers, at 12.5 µs |
| --- | --- | --- | --- |
| Every connection asks one URL, calculated from the lifetimes of the two runs' connections | 2,482 and 2,317 | 0.93 and 0.87 | 11 |
| Prediction for NATs that keep ports | 723 | 0.27 | 3.4 |
| **Also for symmetric NATs** | 341 | 0.13 | 1.6 |

The peer shares of the two runs were 63 and 67%, and 10 of 127 and 10 of 105 answered offers failed. Other changes lie between the runs, so that is no gain of the prediction.
The cores are a projection, to be read beside the 6.1 of the key number in 0.5.0. STUN then has 0.26 packets for each viewer-second in both directions, about as many as the gateways.
The lab's NATs all keep ports or are symmetric, and no census says how many real ones do. What remains is mostly the discovery, 5 requests for each family with the lab's extra URL, and the 13 of each first pair, which starts before the discovery has ended.

## The server

It is pion's message codec on two sockets. pion's TURN server also answers binding requests, but it answers other methods too, and has neither a limit nor the reply from the other port.

A reply cannot be smaller than a browser's request of 20 bytes, so a rule of "no more bytes than received" would refuse every browser. A hard limit for each source would let a forger deny STUN to any address.
Answering a random half beyond the limit, as DNS servers do, attenuates a flood to 0.68 and lets retransmissions through.

CPU time for a request, with 3,000 sources on loopback, on three idle cores of an AMD EPYC virtual machine, in three alternating runs of 5 s. It includes the kernel's delivery of the reply. Nearly four fifths are system time.

| | At 20,000 a second | At 100,000 a second |
| --- | --- | --- |
| **Two goroutines for each socket** | 23.7 to 25.7 µs | 12.4 to 12.5 µs |
| One | 32.2 to 33.9 µs | 13.4 to 13.6 µs |
| One, which sleeps 1 ms when the queue was empty | 35.4 to 36.0 µs | 14.6 to 15.2 µs |

A single run on busy cores had shown one goroutine as better, at 19 µs against 32, and that change was committed and then taken back. `recvmmsg` was not tried: x/net lacks it on Windows, where `up` must run, and removing requests gained more.

The default ports are 7400 and 7401, so that coturn can have 3478 on the same host. The table `[stun]` is omitted when it is empty, because 0.5.0 refuses unknown keys and commands rewrite the file during an upgrade.

## Discovery

A page sees only candidates, and equal ones are merged. One candidate from two ports may thus mean a cone, or a dead port. So each URL also gets a connection of its own, and all are closed before their first keep-alive.
A page cannot test its filter. The server could send an ICE check from its other port, but would then send to addresses that have not asked.

These guesses were wrong:

- **Silent servers mean blocked UDP.** They also mean that the operator has not started `chunkpay stun`, and a blocked viewer gets no peers, so a dead server would have ended pairs that need none. The kind is now claimed only while attempts fail too.
- **Failures of the NAT test were faults of the viewer.** A native viewer did not report its kind, and one run in four lost the pair that had only IPv6. Two real gaps were found and closed in the search:
  a result without IPv4 was never checked again, and a first offer did not wait for a late IPv6 reply. The failures continued. A capture then showed that the test's bridge took the MAC address of a new port, so the earlier routers sent to an address that no longer existed.

## The wait for candidates

Chromium on an IPv4-only network sends to the IPv6 address of a dual-stack name for 40 s, so its gathering does not complete, and each end waited for its timeout of 1 s. A description is now sent 100 ms after its expected candidates.
In the lab's `nat-matrix.mjs`, in one run, pairs of IPv4-only viewers connected in 0.43 to 0.60 s with a Chromium uploader, and in 0.38 to 0.53 s with `watch`. 0.5.0 needed 2.3 s.
The first pair of an IPv6-only viewer still takes 1.3 to 1.6 s, since it waits for IPv4.

A joiner's first search leaves with its login, before it knows any server. It is therefore matched without its kind, and may spend one offer on an uploader that it cannot reach.
