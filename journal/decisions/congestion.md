# Congested networks

Partly replaced by [Which of the client's overload controllers remain](client-controllers.md).

## Problem

At full size, `redemption-burst.json` saturated the network and never recovered ([the run](full-size-runs.md)). Brokers and gateways refuse
what they cannot carry, but they never see a packet that a router drops. Only the clients can shed that load.

## Method

`scripts/measure-congestion.sh` puts a router with a packet limit between the viewers and the service. All runs are `--scale 0.004` at 4,000
packets a second, which carries the steady load with little to spare, on virtual machines of 2 cores. **Each cell is one run.** "Pending" is
what wallets still held 90 s after the end.

The rig was wrong twice. With the limit on the sender's own interface, TCP learns of each drop and retries without backing off, which made
the collapse worse than a network would. And `tbf` limits its queue in bytes, so a queue "of 8 s" held minutes of small packets; in that
one, only the longer reply timeout helped. The figures below are from a router with a queue counted in packets.

## Four loops, and what each fix gained

1. An unanswered offer is replaced by another, so a viewer's load rises from one offer in 20 s to six in 5 s. **Pause:** a late reply
   suspends new pairs.
2. After 10 s without a reply, a client replaced a connection that TCP would have recovered, at about ten packets instead of one.
   **Reply timeout:** 30 s.
3. A dial that timed out was followed at once by the next. **Dial back-off:** up to a minute.
4. Behind a long queue, three round trips never fit in 8 s, so no dial could succeed. **Dial timeout:** doubles up to 32 s.

With a queue of 4 s:

| Client | Burst: redemption p99 | Pending | Packets sent to the service | Reconnect: p50 | Pending | Packets |
| --- | --- | --- | --- | --- | --- | --- |
| Before | collapsed | 56,952 | 1,621,000 | none returned | 54,646 | 1,828,000 |
| All four | 34 s | 0 | 252,000 | 48 s | 0 | 546,000 |
| Without the longer dial timeout | 30 s | 0 | 246,000 | 82 s | 0 | 615,000 |
| Without that and the dial back-off | 31 s | 0 | 250,000 | 11 of 4,000 returned | 41,086 | 1,184,000 |
| Without that and the pause | 121 s | 742 | 679,000 | 124 s | 27,762 | 988,000 |
| Without that, and a reply timeout of 20 s | 45 s | 0 | 290,000 | not run | | |
| Without that, and one that doubles from 10 s | 88 s | 0 | 487,000 | 115 s | 3,239 | 774,000 |

With a queue of 100 ms, the old client recovered too, but slowly:

| Workload | Redemption p50 and p99, before | After | Packets dropped on the way to the service, before | After |
| --- | --- | --- | --- | --- |
| `redemption-burst.json` | 2.5 s, 53 s | 0.24 s, 34 s | 288,000 | 36,000 |
| `finale.json` | 56 ms, 81 s | 56 ms, 35 s | 478,000 | 23,000 |

The tail stays long because the link is full: the burst needs about 380,000 packets when nothing limits it, and here forms only 27 to 42% of its
pairs. A p99 of 34 s is the reply timeout and one reconnection.

## Rejected

- A pause factor of 8 gave a median redemption of 1.4 s, and 32 gave 0.6 s (an earlier rig). 16 is a compromise, since a viewer on lossy
  Wi-Fi pays the same pause. A threshold of 150 ms gained nothing over 250 ms.
- Extending the reply timeout only after a slow reply, or only while other frames arrive, kept the quick detection of a dead gateway, but left 46,000
  and 41,000 redemptions pending in the unbounded queue, against none with a flat 30 s. A viewer has too few samples to see congestion coming.
- A back-off limit of 4 minutes changed nothing in the same queue.

## A lost reset

With the longer timeout, killing a gateway on real machines stalled a few requests for 34 s. A killed process resets the sockets that have
unread input. A reset is not retransmitted, and some of the 15,000 packets sent at once were probably dropped; a client whose request TCP had
already acknowledged then had nothing to send. It now sends an empty message every 3 s while it waits. Behind the 4 s queue, on another machine,
the burst then took 288,000 packets and had a p99 of 43 s, and the reconnection 565,000 and a p50 of 53 s, with nothing pending.

## The brokers' links

All of the above was real, and was not what stopped the full-size burst: with those fixes it collapsed again, with 14.7 million redemptions
pending. This time the machines were inspected while it lasted. Viewers' connections were healthy, with 0.2% of segments retransmitted. Each
broker received about 200 MB/s, all that its tunnel carried, and sent almost nothing. Gateways had megabytes unsent to the brokers, at round
trips of 0.5 to 1.4 s, and most of their answers were `unknown`.

A broker refuses a request only after the network has carried it. Nearly two million leavers each repeated a request of about 2 KB, the Raft
traffic shared those links, leaders changed, and nothing committed in time. The earlier overload test had limited the brokers' CPU, never
their network, and the run at a tenth of the size had passed because its brokers had the same links for a tenth of the load.

Each gateway now limits a shard's unanswered bytes (`internal/rpc/router/admission.go`): halved by a slow reply or a timeout, raised by an eighth of
each timely batch. The limit is for each shard, so that one failing leader does not slow the others, and it starts unlimited, so that a
single failover does not reach it. `overloaded` also pauses a viewer's new pairs. The two were not measured apart. [A limit for each link](broker-overload.md) later replaced this one.

`redemption-burst.json --scale 0.1` on 29 machines, with each broker's link capped. One run each:

| Cap | Gateways | Result |
| --- | --- | --- |
| 64 Mbit/s | Without the limit | No redemption from second 40 to 70, on the one generator host that was read; stopped there |
| 64 Mbit/s | With it | About 48,000 redemptions a second throughout; p99 52 s; nothing pending |
| 120 Mbit/s, from second 24 | With it | Not overloaded: p99 0.29 s on the one host that was read |

The full-size burst was not run again.

## Cost

A gateway that falls silent without a reset is left after 30 s instead of 10. Pairs outlast that on their reserve of 60 s. After a long
outage in which dials time out, a client may stay away for up to a minute and a half.

## Priority at the gateway, and fewer bytes

The gateway's limit refused requests in the order of their arrival, so in a burst of departures a joiner's first open was refused as often as a
leaver's redemption. It now follows the brokers' priorities. Interim redemptions are refused at three quarters of the limit, and urgent opens
may exceed it by 20 KiB. Offers are refused while half a megabyte waits for a broker's socket.

Of a redemption's 168 bytes, 115 are random: the salt, the payer, two tokens and a tag. Batches of 4 KiB or more now omit the fields that equal
those of the redemption before. A modelled burst, with 8 chains for each payee and a quarter of them unused, shrank from 27,411 to 19,483 bytes,
or by 29%. Packing and unpacking together take 0.2 µs a redemption (`BenchmarkPackAndUnpack`, on a loaded machine), which is why the small
batches of steady load stay as they are.

The anchor's token could go too, since the broker hashes the claimed token down to it anyway. That would save another 32 bytes, but the broker
would have to hash before it had checked the tag, and could no longer tell `bad_token` from `bad_tag`. It was not built.
