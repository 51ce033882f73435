# Players that read ahead

## Problem

The scheduler was tuned with simulated viewers, which read one chunk when it is due. hls.js reads 10 s in a burst, and then a segment at a time.
Measured with eight pages in Chromium at 2 Mbit/s (`web/bench/peer-share.js`), one run for each row unless a range is given.

## Finding an uploader

A page made no offer in 24 s to a native peer that held the first 50 s. The tracker still had that peer's first announcement (position 0, nothing
held) and extrapolated it at play speed. An uploader now announces again when it is 6 s ahead of that extrapolation, or has paused. The pair then
formed within 2 s.

## Pages that join 5 s apart

| version | peer share of downloaded bytes | sent by the CDN |
| --- | --- | --- |
| Playhead reported from the first `timeupdate` on | 72.0% | 54 MB |
| Playhead reported from the first fragment on | 78.9% | 41 MB |
| With the lead times below | 79.8 to 79.9% | 39 MB |
| p2p-media-loader 5.1 | 81.4 to 82.0% | 67 to 69 MB |

Without a playhead every read is urgent, and the initial burst ended before the first `timeupdate`.

The share of downloaded bytes turned out to be a poor comparison: p2p-media-loader fetches the whole title from peers, 372 MB for 162 MB played.
The benchmark now also takes the share of played bytes from the CDN's log, the same way for both: 77.3 to 77.6% against 70.7 to 71.9%.

## Pages that start together

| version | pages that took at least 24 segments from the origin | peer share of downloaded bytes |
| --- | --- | --- |
| The election of [swarm-flash-crowd.md](swarm-flash-crowd.md); a read that no source offers goes to the origin | not recorded | 40.6% |
| Early playhead, and such a read waits if there is any source | 3 | 58.5% |
| It also waits if the tracker lists a better seeder | 4 | not measured |
| No election: it waits until a lead time fixed by the account | 3 | not measured |
| And offers go to neighbours, not only to those that the tracker thinks are ahead | 1 | 70.9 to 77.2% |
| p2p-media-loader 5.1 | | 74.8 to 75.8% |

The wrong guess was that the election needed only a nudge. The likely cause of its failure is that each page compares its own current position with
the others' older announcements, so several believe that they lead. Lead times need no positions, but the pages must be connected before anyone is ahead.

The cost is about twice as many pairs in such a crowd (14 to 21 connections for each page in 40 s, against 8 to 14), and a buffer as short as the urgent
window for a page with a short lead. Simulated viewers report no playhead, so none of this applies to them.

## Seeking

A seek drops all sources, and a dropped source got no offer for 20 to 40 s. With neighbours as sources, a page that sought into an interval held by its
only neighbour played that interval from the origin, which failed a browser test. A pair that a seek ends in order no longer excludes its account.

## A new pair's first segment

Once the module started after the first frame ([browser-startup.md](browser-startup.md)), a page's first pair opened about 0.7 s into
playback, 0.3 s before its third segment became urgent. A source was asked only if its delay, assumed to be 0.3 s at first, fitted that
slack, although the request's timeout is 0.5 s longer. Comparing with the timeout took the share of played bytes from 75.0% back to 77.1%.
Simulated viewers did not notice: 93.0% against 92.7% on `sparse-finale.json`, and 47.7% against 47.8% on `sparse-thin.json`, one run each.

## Alternate audio

**Problem.** p2p-media-loader's share of downloaded bytes stayed 2 points above ours. Part of that is its read-ahead, but the CDN's log
showed a real weakness too: audio was 6 of the 39 MB that it sent to our pages, and 2 of 64 MB to the others. The sample has 64 kbit/s of
audio beside 2 Mbit/s; at 256 kbit/s, the share could never have reached 90%.

| option | verdict |
| --- | --- |
| A second window, with its own announcement and pairs | Not built: twice the pairs and chains at the service, for a few percent of the bytes |
| New messages for a second subscription on the pair | Not built: an older peer bans the sender of an unknown message, so it needs a negotiation |
| **Ask the video's sources with no subscription, by an index beyond every track** | Chosen. An older uploader answers `NotHeld`, and a wrong guess costs one round trip |

By itself it took the CDN's audio from 6 MB to 1 MB, the share of played bytes from 77.1% to 79.3%, and that of downloaded bytes from 79.9%
to 82.1% (pages 5 s apart, one run each). Tokens are owed on a pair's total bytes, so small chunks cost no more per byte.

The rest of the difference is the denominator. When every page plays the whole title, both engines download 373 MB, and the shares are
84.9% against 82.9% (one run each).
