# One frame a period

## Problem

Real peers sent 0.075 frames per viewer-second on `finale.json` and 0.094 on `realistic.json`, of which the periodic frame needs 0.018. The goal was
0.045, within one point of peer share and offload.

## Method

A temporary build labelled each frame with the deadline that forced it. On a shared host at a load of 200, `sim` rebuffered 15 to 28% of the time and two rounds were
worthless. The figures here come from 8-core machines, with two to four runs on each, and from a temporary `sim` that paces every piece but neither moves nor hashes its bytes.
For the old peer at scale 0.0003 it gave a share of 94.4% on `finale.json`, against 94.6% with real bytes. It cannot check chunks, and its corrupt uploaders go unnoticed.

Every run has `--connect-delay 700ms --unreachable-pairs 0.2`. Each figure is one run, and `realistic.json` was cut to 540 or 240 s. Its share varies by
up to a point between similar builds. The baseline is commit b235986, so the differences include the tracker's new ranking and its short first chains. Those alone cost
0.7 points of share and 1.2 of offload in 240 s of `realistic.json` at scale 0.0003, and 0.005 frames on `finale.json`.

## Frames by cause

Per 1,000 viewer-seconds, from second 30; `sim` at scale 0.001 and `bench` at 0.005. Each row is the gain of the change that it names, but they were not switched on one by one.

| Cause, and the change | `sim` finale | `sim` realistic | `bench` finale |
| --- | --- | --- | --- |
| Searches: wait for the periodic frame unless the last reply showed more supply. A seek's `Join` is counted here | 7.4 to 1.8 | 15.8 to 3.7 | 2.8 to 1.1 |
| First chains: opened with the search or the offer, and the reserve's in the periodic frame | 9.7 to 1.7 | 13.3 to 1.1 | 10.2 to 7.7 |
| Offers: none for a slot that can wait, and no refresh every 10 minutes | 10.3 to 5.0 | 18.3 to 7.6 | 6.4 to 3.0 |
| Answers, likewise | 15.4 to 10.5 | 21.4 to 9.6 | 12.2 to 8.2 |
| Seed requests of players: periodic | 5.4 to 0 | 0.2 to 0 | none |
| Releases and cancellations: periodic | 2.3 to 0 | 0.5 to 0 | 3.3 to 0 |
| Announcements: at once only for 6 Mbit/s of scarce upload | 2.2 to 1.1 | 4.2 to 1.8 | 0 |
| Renewals: the outage reserve is that of all pairs together, but first chains are shorter | 3.2 to 2.3 | 2.2 to 2.0 | 0.5 to 0.6 |
| Periodic frames and redemptions, which other frames had carried | 8.9 to 13.5 | 11.0 to 15.3 | 12.1 to 13.8 |
| **All frames** | **75.2 to 46.5** | **94.0 to 48.1** | **57.2 to 44.1** |
| Peer share, % | 94.3 to 93.6 | 58.5 to 57.5 | |
| Offload, % | 94.0 to 92.3 | 57.0 to 55.6 | |

That finale run lacked CPU in its first 20 s and rebuffered 0.8%. An earlier build without urgent announcements, with CPU to spare, had 44.9 frames, a share of 94.1% and an offload of 93.8%.
`thin-upload.json` went from 121 to 46 frames at an equal share of 48.4%, and `cheaters.json` at scale 0.0005 from 92.0 to 91.6%.

In `bench`, the policy alone took packets from 0.161 to 0.129 per viewer-second, and the p99 of a replacement from 2.6 to 2.4 s. That of a first commitment was 195 ms before and 203 ms after.

**The goal is missed on `realistic.json`,** by 7% in frames and by 0.3 points in offload, and `finale.json` is at the limit.

## Saturated uploaders

I expected pairs with saturated uploaders to be zero-sum, and so free to drop. Without them the share fell by 2 points on `realistic.json` and by up to 1 on `finale.json`. The likely reason
is that an attached downloader uses freed capacity at once, and the tracker hears of it half a minute later. Those pairs were most of the offers, so they moved to the neighbours, as standby pairs.

| `realistic.json`, 540 s | Frames | Share | Offload |
| --- | --- | --- | --- |
| Saturated uploaders only through the gateway, for 3 slots | 60.2 | 57.1 | 55.3 |
| Also through neighbours, and through the gateway for 2 slots | 49.1 | 56.5 | 54.6 |
| The same, and a busy uploader is kept for 2 minutes | 47.4 | 56.8 | 55.1 |
| The same, and only 6 Mbit/s are announced at once | 46.5 | 57.0 | 55.1 |
| **The same, but only an uploader that has served is kept** | 48.1 | 57.5 | 55.6 |
| That with 3 slots through the gateway | 51.1 | 56.6 | 54.6 |
| With 3 for viewers that upload, and otherwise 1 | 45.6 | 56.5 | 54.4 |
| With 1 | 45.0 | 56.3 | 54.2 |

The last row meets the frame goal, but a point of offload is worth more than 0.003 frames. The losing rows differ only in `saturatedSlotCount` and two other constants, so `experiments/` has no copy.
Much of the remaining loss is in seeding: a seeded byte is served 3.0 times, against 4.2. A range lasts about a minute, and a viewer now searches only that often.

## Other attempts

| Attempt | Result |
| --- | --- |
| Two first pairs, not three | `bench` saved 2.4 answers and sent 1.5 more opens and offers. Not kept |
| A low buffer requires only one slot until it stops growing | About half a point less share on `finale.json`. A low buffer now requires all three |
| Unusable standby pairs stay for 55 s | No gain that could be told from noise |
| A pair takes a slot that can wait before it is funded | By reading, it is dropped as idle after 15 s, often before the periodic frame. Such a slot now waits for a funded standby pair |
| A field in which the tracker says when to ask again | Not built. Only the viewer knows which candidates it has tried, so it derives the time from the reply |
| One more search after a relay has failed three times | A test's viewer then stayed with its captor for 55 s. Searches now keep their back-off while such a relay is connected |

## Frames to viewers

The answers to one frame's offers return together, and `reply_hold` rose to 200 ms, so that a ticket waits for the slower lane's reply. Each frame saved also saves a bare
acknowledgement. Their gain was not measured apart. The acknowledgement of each reply remains, since the viewer has nothing to send for a minute.
