# One segment for each frame

## The problem

Packets, and not CPU time, [limit the gateway hosts](where-the-time-goes.md). The goal was 0.20 packets in both directions for each viewer-second on `finale.json`, and all
[scenarios](burst-baselines.md) at a budget of 0.6, and then 0.5. At 0.6, `flash` and `zone` [failed](spreading-bursts.md#all-changes-together).

## The census

`bench finale.json --scale 0.004` ran with the real-network flags against one gateway process, in a network namespace with an MTU of 1500. A capture classified every packet, and a temporary build logged
the messages of each frame. Segmentation offload was off, so that a receiver sees and acknowledges each segment by itself. That counts more packets than a default loopback does. **Each figure is one run.**

| Packets in 1,000 viewer-seconds | Before (650b82cf) | With packing, the short redemption, resets and deferred releases | With the poll time as well |
| --- | --- | --- | --- |
| First segments of frames, both directions | 88 | 87 | 87 |
| Further segments from the gateway | 17.6 | 1.1 | 1.1 |
| Further segments from the viewer | 16.3 | 8.3 | 8.5 |
| The viewers' bare acknowledgements | 64 | 46 | 47 |
| The gateway's bare acknowledgements | 55 | 39 | 33 |
| Handshakes, closes and probes | 53 | 41 | 41 |
| **All** | **294** | **222** | **218** |

The wrong guess was that a further segment costs one packet. It costs two, since its receiver acknowledges it. Large frames were therefore the largest cause, with 68 packets.
The first column is from before the sealed login, which changed the total by less than 1: it saves a round trip, but its reply is larger.

## The result

The final code (c8dfde12) has no deferred releases, and lets other requests wait for the poll too. It ran beside other work, with a generator lag of at most 13 ms.

| Packets for each viewer-second on `finale.json` | Before (650b82cf) | After | Goal |
| --- | --- | --- | --- |
| With segmentation offload, as on a default loopback | 0.257 | **0.212** | 0.20 |
| Without it | 0.294 | **0.216** | |

**The goal is missed by 6%.** Of the 216 packets, 90 are the first segments of frames, 48 the viewers' acknowledgements, 31 handshakes and 28 the gateway's acknowledgements.
About 12 belong to the cheaters and to the verifier's balance reads. The next gains must come from fewer frames: an offer and its answer cost about 6 packets, and a request 3 or 4.

| First commitment, p99, with seed 1 | 0.6 | 0.55 | 0.5 |
| --- | --- | --- | --- |
| `flash` | 0.56 s, and 0.29 s with seed 2 | 0.44 s | **Fails,** 143 s |
| `zone` | 0.37 s | 0.47 s | **Fails,** 121 s |

An earlier build, which deferred releases and timed only the periodic frames, failed at 0.5 too. In `zone`, it needed about 0.33 packets on the two remaining hosts, which is their whole budget, and a third of those were handshakes.
The other four scenarios were not run again. Five runs were discarded because the machine stalled, with a generator lag of 0.2 to 3 s.

One pair of `sim` runs on `finale.json`, with 400 viewers for 200 s, had an offload of 86.2% before and 88.9% with all changes, deferred releases included. Both lacked CPU time, so that shows only that there is no large loss.
No pairing policy has changed, and a gateway with so few viewers names no poll time.

## What each change gained

| Change | Packets saved | How it was measured |
| --- | --- | --- |
| Packed replies | 30 | Further segments from the gateway and their acknowledgements, between two runs that both had the sealed login |
| The short redemption | 17 | The same for the viewers' segments |
| The poll time, for periodic frames and redemptions | 5 | A run with only that switched off |
| The wait of other requests for the poll | 5 | The gateway's bare acknowledgements, between two builds |
| The reset after a viewer's FIN | 3 | One packet for each exit |
| No Gone for a release | 1.4 | 0.7 frames, each with its acknowledgement |
| Delayed acknowledgements, also from the first segment of a handshake | 2 in handshakes, and about 3 for requests that happen to arrive just before the poll | The census by cause |

### Packed replies

A commitment took up to 423 bytes, and a reply had 4 on average. The chains of one open are consecutive leaves of one Merkle tree, so the reply needs one signature and the boundary of that range.
It also omits the salt, the root and the payee, which the viewer has just sent. The mean reply fell from 1,443 to 412 bytes.

The gateway packs, and not the broker. A broker's reply may go to a viewer of 0.5.0, and the gateway could not restore what it omits without keeping the request. The brokers' links therefore still carry whole commitments.
The first version knew the packed form only for the client's own requests, so `Client.Call` with an `Open` failed. `UnpackReply` now works from the request's bytes.

### The short redemption

These sizes were applied to the trace of the first run. The packets are further segments with their acknowledgements.

| Encoding | Bytes for each redemption | Packets |
| --- | --- | --- |
| `PackedRedeem` | 130, or 96 without a new token | 31 |
| Varints, and no anchor token within 64 hashes | 89 | 21 |
| **The same, with one digest in place of the tags** | 73 | 16 |
| The same, with a new receipt that omits the payer | 73, or 57 in a repeat | 14 |
| The second row, and the gateway remembers each connection's chains | 89, or 35 in a repeat | 12 |

The last two need a second format of tags, or about a kilobyte of the gateway's memory for each uploader. What remains belongs to the uploaders with more than 14 chains.

[An earlier entry](frame-size.md) rejected omitting the anchor's token, because a forgery would cost a chain's length in hashes. The token is now omitted only within 64 hashes, which covered every redemption of the trace.
Those hashes are the ones that verify the token anyway, so a valid request costs no more than before. The digest is a hash, because two copies of a forgery would cancel out in an XOR.

A digest cannot say which redemption is wrong, so the client repeats a refused request with its tags. A node of 0.5.0 refuses the new type, and the same repeat serves it. That made a negotiation needless.
`Suspend` sends the tags at once, since a closing page sees no reply. `bench` ends its sessions with `Close`, so closed tabs cost an estimated 1.5 packets more than it shows.

### The poll time

Linux delays an acknowledgement by 40 ms, and by no longer than the round trip if that is more. No option raises that. After a pause it does not delay at all, unless `TCP_QUICKACK` is cleared after each write.
A request waits up to 120 ms for the slow lane, so its reply carries the acknowledgement only if the request arrives just before the poll.

The prototype aligned the viewer's clock with the gateway's, which holds only on one machine. A browser does not know its round trip either. So the gateway reads the frame's arrival time from TCP, and tells the viewer
how much later it should have left. Those frames then mostly arrive within 4 ms of the target, and are answered after 24 to 36 ms.

The guess was 15 packets, and it gave 5. A frame of two segments is acknowledged at once in any case, and a fifth of the requests were prompt by chance. **The gain needs a reply within about 20 ms of the end of the period.**
With rounds that took 22 ms, it was almost nil, so a fleet with slower rounds or a busy host does not get it.

Other requests of the slow lane now wait up to 60 ms at the viewer. A longer wait would put a request that then misses the poll above 250 ms.

### Deferred releases were withdrawn

Holding a release for the payee's next frame saved 2.8 frames, or about 5 packets. It was built, and is now [an experiment](../../experiments/deferredreleases/README.md).

A payee that left with held releases needed its gateway to cancel them. That made the verifier of `bench` report a false violation, and let a payee [use up its payer's budget](../bugs/K396-repeated-retirement.md).
Both were fixed. A reviewer (a model) then objected that a broken connection loses the held releases, so that their escrow waits for the seal. No option closes that gap:

| Option | Why not |
| --- | --- |
| The gateway cancels as the payer | The ledger refuses that unless the payee has retired its handle |
| The gateway finalizes as the payee | A payer could release a chain that it has paid with, and so void the payee's tokens (P8) |
| The gateway sends them again by account | It misses a payee that has restarted and a gateway that has crashed, and each one is a broadcast |

### Not built

| Option | Why not |
| --- | --- |
| One write for the client's Finished message and its upgrade request | It would save about 4 packets in `bench`, but Chromium sends two segments, so the figure would be false |
| A first reply of one segment | It has 1,200 to 1,500 bytes beside the upgrade's response. Shorter fields would fit about half of them, and the ICE servers of a real cluster undo that. It would save at most 3 packets |

## Periods of 44 and 55 s

Chromium 156 on Linux sent a TCP keep-alive after each 45 s of silence, which the gateway's kernel answers. `bench` sends none, so they were counted from the silences in each capture.

| Period | Packets without keep-alives | Keep-alives and their answers | Packets of a Chromium viewer | Frames | Redemptions in the run |
| --- | --- | --- | --- | --- | --- |
| **55 s** | 218 | 27 | 245 | 41.2 | 332,000 |
| 44 s | 231 | 2 | 232 | 45.2 | 359,000 |

The shorter period saves 5% of a Chromium viewer's packets, and costs a viewer without keep-alives 6%. It also costs 10% more frames and 8% more redemptions, whereas a keep-alive reaches no process.
The packets are equal if half of the audience sends keep-alives, and the CPU time is then lower with 55 s, which stays. **Size the hosts for 0.027 more packets for each such viewer-second.**

## The scenarios with all changes together

Commit 24c440f3 ran each scenario with seeds 1 to 3, all 21 runs at once on 32 cores. All passed, with no violation and no pending redemption.

| Scenario | Budget | First-commitment p99, ms | Payments missed, worst run |
| --- | --- | --- | --- |
| `exits` | 0.39 | 205, 201, 205 | 0.2% |
| `exits` | 0.6 | 197, 192, 188 | 0.2% |
| `burst` | 0.6 | 203, 192, 192 | 0.5% |
| `autoplay` | 0.6 | 190, 188, 186 | 0.5% |
| `flash` | 0.6 | 254, 373, 256 | 1.3% |
| `zone` | 0.6 | 532, 389, 377 | 0.3% |
| `slow-broker` | 0.6 | 197, 192, 190 | 0.2% |
