# A buffer floor and a longer read-ahead

## Problem

A segment waited for a slow peer until 3 s before it was due. With ten real browsers behind NAT, the buffer was under 6 s for 20 to 30% of the time, and an outage of 10 s
stalled a viewer for 4.7 s where plain hls.js did not stall. The page also had five wait rules of its own in TypeScript, which `sim` did not run.

## Decision

`Policy.UrgentWindow` already meant "the origin serves this at once", so it became the floor, at 15 s. What had been derived from it or from the read-ahead of 13 s got a constant
of its own, in `peer/readahead.go`. Otherwise the grace of a late request would have grown to 5 s, the lead time to 27 s, and a neighbourhood to 110 s.

The page keeps two rules, since both apply when the module is absent: it downloads the module only above the floor, and it ends a wait 1.5 s below the floor. Its rule for distant segments moved to the peer.

## What each setting gains

These runs have the shipped peers, tracker and packet model in virtual time, with a ledger in memory, no cheaters and no hashing. They came from a throwaway driver, because the host had no idle cores for `sim`.
The rate controller is the one with a rate for each pair.

| Floor, read-ahead | `ten-browsers.json`: share (6 seeds); under 6 s | `internet.json`, 400 viewers, 420 s: offload; waste; under 6 s | Ample supply: offload; waste |
| --- | --- | --- | --- |
| 3 s, 13 s | 71.5% (65 to 73); 2.9% | 30.1%; 3.0%; 25.6% | 95.4%; 6.4% |
| 15 s, 25 s | 67.3% (61 to 70); 0 | 28.3%; 3.7%; 0 | |
| 15 s, 40 s | 67.1% (60 to 69); 0 | | 94.1%; 6.9% |
| 15 s, 55 s | 68.2% (65 to 69); 0 | 28.3%; 4.0%; 0 | 94.4%; 9.3% |
| **15 s; 55 s for uploaders, and 30 s for the others** | As above, since all upload | 28.0%; 3.9%; 0 | 94.4%; 7.9% |

"Ample supply" is `internet.json` with one title at 2.5 and 1 Mbit/s, and 100 viewers for 900 s, of whom half upload at 50 Mbit/s. The last two columns are one run each. Rebuffering was at most 0.001% in all runs.

The floor costs 1 to 4 points. I expected the read-ahead to win them back, as a prototype in browsers had gone from 50 to 56%. It gains about one point with ten viewers, mostly in the worst seed, and
nothing where upload is scarce. Its cost is waste where supply is ample, so only uploaders have it: a viewer that supplies nobody would pay for bytes that help nobody. An audience in which everybody uploads
and supply is ample wastes about 9%.

| Other variant, with ten viewers | Share | Frames per viewer-second |
| --- | --- | --- |
| The buffer is low under 25 s (12 seeds) | 68.6% | 0.041 |
| **It is low under 20 s** (12 seeds) | 68.7% | 0.039 |
| An uploader without a needed chunk is dropped after 8 s in place of 4 (6 seeds, against 68.2% and 0.042) | 68.1% | 0.042 |
| A distant read does not wait for the next uploader (the same) | 68.1% | 0.042 |

The last rule stays for players with a long buffer, which this model lacks ([player-loading.md](player-loading.md)).

## Real browsers

| | 0.5.0 | Now | Plain hls.js |
| --- | --- | --- | --- |
| An outage of 10 s, beside a slow uploader | A stall of 4.7 s | None, in three runs, with 15.7 to 15.9 s buffered | None |
| Ten viewers for 240 s: time under 6 s; stalls; bit rate | 20 to 30% | 0%; none; 5.19, 5.18 and 5.17 Mbit/s | 0%; none; 5.19 Mbit/s |

## What the floor broke

- **Players that ask for less than the floor.** Shaka buffers 10 s, so every read is urgent, and a viewer a few seconds behind another would never have used it. Nobody loads a chunk until the player
  asks for it, so peers may now use that time. Viewers of such a player who start in the same second share nothing, and the manual recommends 30 s.
- **Alternate audio** was bought only by a read that could wait. Each urgent read now buys one later chunk, with or without a playhead. The last 20 s of a title's audio may come from the origin,
  because the pair ends as idle once the video is complete.
- **The module never started** for such a player, nor while a playlist or a segment hung. A first fix read "no request for 500 ms" at each tick, but on a narrow link the pauses can all fall between ticks.
  The page now remembers a pause. On a fast link it also starts after 5 s, so that a viewer who is stuck still reports its stalls.
- **Memory.** 55 s of 16 Mbit/s are 110 MB, and the read-ahead was exempt from the cache's limit. It now takes at most half of the cache, but at least 25 s.

The rule that only one chunk comes from peers while the buffer is under half the floor was not measured by itself.
