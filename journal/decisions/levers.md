# What each lever gains, and what remains

## Problem

The finale costs about 0.7 of the baseline, and the goal is 0.5. The levers had landed together, so nobody knew which had failed to give its modelled gain.

## Method

A temporary build of aa1ff52 switched one lever off at a time. The load was a finale of 90 s with half the joins and exits, at scale 0.03 with the real-network flags. Six runs shared an idle 32-core virtual EPYC,
on 5 cores each, and one of them was the control. Each figure summarizes three such rounds. Their spread was not kept, so read a change of 2% or less as none.
Lever 4 is too entangled for a switch, and compares the builds with and without the periodic frame's commit.

| | Lever | Switched off by | Change in the service's CPU time |
| --- | --- | --- | --- |
| 1 | Dial the configured address | Fetching the directory first | +15% |
| 2 | [One connection for each app](app-connection.md) | | None in a workload, where no viewer starts a second title. A page that plays three makes one handshake |
| 3 | [A join is one message](repeatable-join.md) | A separate open, and answers that return singly | **-8%**, but first commitments take 299 ms, not 174 |
| 4 | [The periodic frame](periodic-frame.md) | | +4% |
| 5 | [A frame fits one segment](frame-size.md) | Full SDPs and unpacked redemptions | +1.5% |
| 6 | No TCP keep-alive | A probe after 10 s | 0%, but 64% more packets |
| 7 | [Two lanes](two-lanes.md) | Every process accepts, and uses every window | +13% |
| 8 | Fewer and larger processes | Half the open-file limit | +8% |
| | One wake-up for each round | Two phases, and Raft's ticks at other times | +4% |
| | One link for each host | Not built: [measured](two-lanes.md#what-each-change-gained) to save at most 3% | |
| 9 | Fund the best candidate; sign tickets in batches | Neither | +1.3% |

## Wrong guesses

- Levers 3 and 4 were modelled to save 1.1 cores per million viewers together. In `bench` they save nothing. The one-message join buys latency with CPU time, and it stays because the key number is not valid above 250 ms.
  `bench` also understates lever 4: its frames fell from 0.057 to 0.044, and those of real peers from 0.075 to 0.046.
- Lever 6 cannot show in the key number, since the kernel answers a probe without the gateway. It matters to the hosts, whose time goes mostly to packets.
- Offers were not moved into the `Join`. [They follow in one frame](upcoming-ranges.md#what-the-frames-are), so that gathering ICE candidates does not delay the commitment.

## The profile of what remains

This is `perf` over 75 s of that short finale, at scale 0.1 and commit ca13f1d. Gateways are 64% of the samples, and brokers 36%. Over the whole finale, gateways use 0.60 of the baseline's CPU time, and brokers 0.89.

| Gateways | Share | Brokers | Share |
| --- | --- | --- | --- |
| TLS handshakes | 22% | Applying entries | 19% |
| Accept, upgrade and login | 8% | Decoding, verifying and proposing | 12% |
| Replies and sends to viewers, with the viewer's kernel on loopback | 27% | Encoding and signing replies | 7% |
| Reads, closes and message logic | 13% | Raft and its sockets | 12% |
| Links to brokers, and the trackers' replies | 11% | Links to gateways | 12% |
| Polling and the scheduler | 8% | Scheduler and its monitor thread | 12% |
| Collector | 4% | Tracker | 11% |
| The rest | 7% | Log, feed and snapshots | 10% |
| | | The rest | 5% |

The profile is flat: no function of the project has more than 3% of its process's time by itself. A ratio of 0.5 needs 27% less than today. The [measured gains that are left](two-lanes.md#profile-and-roofline) add up to
about 11%, and each costs latency, a privilege or much code. The brokers alone are 0.24 of the baseline, so the gateways would have to lose two fifths of their time, which is more than all their handshakes and logins.
