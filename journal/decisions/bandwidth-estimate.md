# A bandwidth estimate that stays current

## Problem

The page reported each segment from peers to its player at the CDN's last measured rate, and had no new sample while peers delivered. After a link rose from 4.5 to 100 Mbit/s, it stayed at 1 or 2.5 Mbit/s
while plain hls.js reached 8. A longer read-ahead adds a second fault: peers fill the downlink while the CDN is being measured. Native players had the opposite fault, since a cached segment takes no time.

## Options

| Option | Verdict |
| --- | --- |
| The estimate in TypeScript | `sim` would not pay for its probes, and native clients would need a second one. The peer holds it, and the page passes it two samples from before the module's start |
| Leave one chunk to the CDN, by not buying it | The sample would come a whole read-ahead later, and its failure would fail the segment |
| A request of the page's own, in the background | Only the player's loader knows the URL and the headers |
| One chunk every 12 s | Derived: 7% of the bytes at 2.5 Mbit/s, and 17% at 1. One chunk may also end before the sender's window has opened |
| **One chunk at an interval that doubles from 10 to 60 s, and 2 MiB when a load or the peers were faster than the estimate** | Chosen. The peers show most changes at no cost |

In virtual time, probes cost `ten-browsers.json` 0.5 points of offload (66.0 against 66.5%, means of six seeds that range over 5 points).

## Results

Chromium with hls.js, whose link changes at 20 s while uploaders hold every rendition. The figures are the index of the first segment at the final rendition, and a segment has 4 s.

| Link | Plain | First version | Final version |
| --- | --- | --- | --- |
| 4.5 to 100 Mbit/s, module preloaded | 18 in both runs | 17 | 17 |
| The same, on a first visit | | 18 | 18 |
| 100 to 4.5 Mbit/s; least buffer | 16; 21 s | 27; 5.7 s | 22; 20 s |

No run stalled. After a fall, the viewer first plays what it has bought ahead.

## Wrong guesses

- **"At the highest rendition, no probe can change anything."** After a fall, the estimate stayed at 89 Mbit/s for a minute, until the peers had let the buffer run down to the floor. A low buffer now causes probes too.
- **"Every load is a sample."** In a swarm, a viewer loads single chunks to complete segments, and its estimate drifted from 44 to 25 Mbit/s. A load under 1 MiB and 500 ms now counts only if it is faster than the estimate.
- **"The link's rate is the origin's bytes plus the peers'."** That holds only if the downlink is the bottleneck. With a CDN of 3.5 Mbit/s and a fast uploader, the probes stopped as if the estimate allowed every rendition.
  The peers' bytes now only explain a shortfall, and never raise the estimate.
- **"The latency is the least of the last few small responses."** Audio waits behind video in the downlink's queue. In a browser test on a loaded host, Shaka then chose 4 Mbit/s on a CDN of 3.5, and an inflated latency
  is the likely cause, since subtracting it doubles the rate of a short load. The latency is now the least of the whole title, and explains at most a quarter of a load. The results above precede this change.
  One run after it gave the indexes 19 and 18, against the plain player's 18. The first of those viewers estimated 4.0 Mbit/s in place of 4.3, just below what 2.5 Mbit/s needs, and so played five more segments at 1 Mbit/s before the rise.
- **"A probe of one chunk finds a rise."** With the latency limited to a quarter of the load, one chunk measures 46 Mbit/s on a link of 100 with a latency of 40 ms, and nothing followed it.
  A jump that so short a probe has shown is now followed by one large probe, which measures 95. A steady link causes no further probe.

## Limits

Shaka and dash.js measure by progress events, before the share of a load is known, so they get that of the previous load. The rise and the fall were measured only with hls.js. The pace of native reads has a test in virtual time, and was not run with a real adaptive player.
