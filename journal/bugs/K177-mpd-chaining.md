# K177: Shaka played a stitcher's video through MPD chaining

Found by a tester (a model), with Chromium against the unchanged package. It is a remainder of K39.

**How it showed.** With `rewrittenPlaylists`, a stitcher shortened the MPD and chained it to an MP4 on an unlisted host. Shaka showed 72 foreign frames, and the page reported no error.

**Cause.** The page removed the events and patches that it knew to be unsafe, and passed everything else. At the end of an MPD, Shaka gives a chained MP4 to the media element, and no adapter sees that request.

**Fix.** `mpd-subset.ts` lists what stays. Unknown elements go. A property keeps only attributes that are plain names or numbers, or URLs on a listed host, whatever its scheme is, so a scheme that a later player
learns is covered too. An essential property stays without its URLs, because removing it would make a player use a parent that it must ignore. In HLS, only known tags keep the attribute `URI`.
Reading Shaka's source for the same mistake found the CSS background of an overlay, which could name an image on any host. It is now checked in both formats.

**Rejected.** Dropping every unknown HLS tag and event scheme would remove the cues that pages read for their own advert tracking. No supported player loads media from them.

**Cost.** Chaining and fonts need a host in `advertHosts`. A private property loses its children, and any value that is not plain.

**Tests.** "a stitched MPD keeps no URL ..." in `web/test/loading.test.js`, and `web/test/interstitials.test.js`. The tester's script now shows no foreign frame.
