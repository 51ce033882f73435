# K248: a premium ladder below the free one stops viewers without premium

A tester, which is a model, found it in Chromium. **It is fixed for all four players, apart from the three cases below.**

**How it showed.** With free H.264 at 300 and 900 kbit/s and premium VP9 at 210 and 630, Shaka failed with status 403, and video.js stayed at 0 s. With a premium rendition between two free ones, no player reached the higher.

**Cause.** The lock was one bit rate, the lowest premium one. If that was below every free rendition, the adapters excluded all, and the players fell back to a locked one.

**Fix.** The loader reads every rendition of the top playlist into a `Ladder`, and the adapters exclude single renditions. They identify one by its declared bit rate and codec, since Shaka does not tell its URL and steering changes it. An unknown bit rate is still compared with the limit.

- hls.js has only a cap. That is now the highest free level, and an automatic choice of a premium level below it is replaced with a free one.
- Shaka's criteria and its ABR manager get only free variants. Before either runs, Shaka drops all codecs but one for each resolution, so the adapter puts premium streams into groups of their own. That relies on how Shaka 5.3 forms the key of a group. An entitled viewer still gets the premium codec if that has every size. A tester (a model) found that removing single free variants for it made a purchase lower the picture, so all or none are removed.
- In dash.js, `maxBitrate` is now above the highest free Representation, and the rules do not see the premium ones. So a page that sets `maxBitrate` later no longer lifts the lock. The first track of a period is replaced as soon as it is chosen. A first attempt did that at `streamInitialized`, when dash.js had already scheduled a premium segment and then reported it as not available.
- video.js disables single playlists.

A player may keep its first codec or audio, so the top playlist of such a title waits for the stored entitlement, for at most 5 s. Without that, an entitled viewer of video.js got the free audio in one run.

Removing the premium renditions from the playlist was rejected without a trial, because a purchase would then need a reload.

**What remains.**

- A free rendition with the bit rate and the codec of a premium one is locked, except in hls.js.
- Shaka and video.js join the periods of an MPD under one bit rate. So a free Representation above a premium one is unlocked only if every period with premium has its bit rate.
- If the page's `preferredVideo` names the premium codec, Shaka drops the free one before any hook runs. `streaming.dontChooseCodecs` prevents that, but the adapter would have to set it before the playlist is known, and so for every title.

**Tests.** `web/test/premium-layouts.test.js` plays four such ladders in each player and format, and lets the entitlement end in a premium codec. It and `web/test/renditions.test.js` have an expected failure for each remaining case.

**Ended** by [the playlist filter](../decisions/premium-filter.md), which replaces the fix above. The three remaining cases now play, in `web/test/premium-layouts.test.js` and `web/test/premium-filter.test.js`.
