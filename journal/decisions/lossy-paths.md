# Subflows for lossy paths

## Problem

With [the new controller](uplink-delay.md), the lab's ten browsers had 46%. A viewer of 8 Mbit/s behind 0.2% of loss got 2 Mbit/s from an idle uploader, since one data channel has one congestion window.
Few viewers in a small swarm are ahead of it, and that uploader was the only one.

## Options

| Option | Result |
| --- | --- |
| More uploaders: 6 to 16 in place of 3 to 8 | 0.3 points. A small swarm has no more, and a large one is short of upload. It needs only `--min-sources` and `--max-sources`, so no code was kept |
| Nearer uploaders | The tracker already prefers them. A small swarm has no choice |
| An unreliable channel with error correction | Not built. SCTP halves its window whether or not it retransmits |
| Whole chunks on each connection | Not built. Each pair would have several transfers and assemblies, and a new payer's window of one unpaid chunk would leave all but one idle |
| A striped byte stream below the protocol | Not built. It needs sequence numbers, acknowledgements and a reordering buffer |
| **Every header on the first connection, and the bytes on each connection in turn** | Chosen. The order of the headers orders the bytes, so the receiver only reads from another connection |

Equal turns wait for the slowest window, so four connections give about three times one. A browser's `bufferedAmount` was not used to do better, since the transports differ in what it counts.

| Mbit/s at 0.1% loss, for a stream of 12, in `test/uplink` | 40 ms | 80 ms | 150 ms |
| --- | --- | --- | --- |
| 0.5.0 in `sim` | 2.8 | 1.3 | 0.8 |
| One connection | 8.9 | 4.7 | 2.5 |
| With subflows | 12.7, the whole stream | 12.7, the whole stream | 6.8 |

| `ten-browsers.json` in virtual time, six seeds | Peer share | Connection attempts | Gateway frames per viewer-second |
| --- | --- | --- | --- |
| One connection | 64.6% | 67 | 0.035 |
| And more uploaders | 64.9% | 68 | 0.037 |
| Subflows | 68.8% | 102 | 0.038 |

In the lab, the viewer above rose from 22 to 83%, and the swarm from 46.2 to 64.9% with 91 answered offers in place of 71. Other changes landed between those two runs.

**Cost.** Each attempt gathers candidates at both ends, so the STUN server gets half as many requests again in this audience. The peers' CPU time in virtual time was 2.7 to 3.1 s with subflows and 2.6 to 3.4 s without.
That leaves out DTLS and SCTP, and a browser's CPU time was not measured.
In a swarm of 200 viewers that is short of upload, subflows gained nothing (48.6 against 48.4%) for 12% more attempts, and more uploaders gave 49.5% for 20% more. These are single runs, with a noise of about 1 point.

The first rule added a subflow whenever two chunks were late and the uplink was below 85% of its rate. Saturated uploaders then had nine each, for nothing. It now also requires that no other pair could use the uplink.

## Chromium's stall

A saturated data channel on a path of 80 ms without loss carried 0.25 Mbit/s. In a longer run it had these Mbit/s in each 2 s:

    11.3  0.13 0.20 0.26 0.13 0.07 0.13 0.33 0.26 0.66 0.26 0.52 0.20 0.20 0.13 0.26 0.79 0.39 0.20  1.6 4.3 7.0 9.4 12.3 ...

One packet in each round trip is 0.12 Mbit/s. In dcSCTP's `retransmission_queue.cc`, a timeout sets the window to one packet but does not end fast recovery, and slow start does not raise the window during fast recovery.
If slow start overflows a queue by hundreds of packets and a timeout follows, they are thus sent again one or two at a time. That fits the rate, the length of 36 s and the linear growth afterwards,
but it was not confirmed with Chromium's logs. A channel at 150 ms in the same run did not stall.

The peer has at most 4 unpaid chunks in flight and paces each pair, so it loses far fewer packets at once. The model now keeps fast recovery after a timeout too. It still does not stall a saturated channel, since that has no timeout there.
