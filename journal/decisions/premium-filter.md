# Premium renditions are removed from the playlist

**Problem.** Each adapter kept its player from premium renditions by replacing private controllers, and recognized a rendition by its bit rate and codec. Testers (models) kept finding ladders for which that guess was wrong:
[K248](../bugs/K248-premium-below-free.md), [K249](../bugs/K249-premium-audio.md) and [K280](../bugs/K280-ended-entitlement-with-a-slow-clock.md) had nine expected failures left.
Removing the renditions had been rejected without a trial, because a purchase would need a reload.

**Decision.** After verification, the loader removes each premium rendition from the top playlist or MPD, by URL or ID. One rule decides on a reload: the text that the player has differs from the text that the entitlement now calls for.
A refusal of a premium file marks the token as refused, which changes that text. The loader withholds the refusal until the player abandons the request, since dash.js and Shaka stop for good at one.

| Question | Options | Choice |
| --- | --- | --- |
| When to leave premium | At the first refused request, or before the expiry | 5 s before. The margin was 10 s, but buffered premium video then played on, and a reload discards it |
| Where the playlist of a reload comes from | The CDN, or memory | Memory. A signed URL may have expired, and a stitcher would choose other adverts |
| A refused token | Retry it later, or wait for another | Wait. Each retry against a CDN that lacks the key would cost two rebufferings |
| An audio group whose default is premium | Keep its free members, or remove its variants | Remove them if another variant remains, because a switch would otherwise play another language or a commentary |
| A title whose free renditions cannot play alone | | `publish` refuses it. One that is already published keeps the premium renditions without which it cannot play. A title that is all premium is accepted |

**Cost.** After a purchase, the time from `emptied` to `playing` was as follows, in three runs each, in headless Chromium with a CDN on loopback and a load average near 100 on 32 cores.
A real network adds its round trips. video.js is the slowest, since it loads the first segment before it can seek.

| hls.js | Shaka (HLS) | dash.js | video.js (HLS) |
| --- | --- | --- | --- |
| 120 to 209 ms | 231 to 346 ms | 96 to 147 ms | 697 to 837 ms |

**What failed.**

- After a purchase, dash.js stayed in the free AdaptationSet, because it chooses one set by its own rule. The reload now selects a set with the same content and a higher bit rate than any before, through the public API.
  It also drops a set without an ID that resembles an earlier one, so in an MPD with premium renditions the filter gives each set an ID.
- Restoring the audio track by its label made video.js stall when the groups had different names, since VHS lists the names of all groups. The default track of one group now continues that of another.
- The first check in `publish` judged a Representation by its name, and refused an intro whose files a free rendition also lists. It now judges by the files.

**`watch` and `mobile`** never guessed: they refused a premium media playlist with 403 and filtered the MPD. But that relies on the player skipping a refused playlist, which hls.js and video.js do not for the default audio.
They now filter the multivariant playlist too, with the function that `publish` uses for its check. The cost is that their player must load the playlist again after a purchase, as with DASH.

**The ordinary expiry** was reported as `not_entitled`, because a gateway sent that refusal when it removed the viewer from the premium swarm. It now removes it silently. An announcement can still cross the expiry, so a page also drops that code
once its own entitlement has ended.

**Tests.** `web/test/premium-filter.test.js` checks 1,000 random ladders of each format against the generator's model, and catches six planted bugs. One run of 40,000 ladders of each format also passed. `web/test/reload.test.js` checks the state that each player keeps.
