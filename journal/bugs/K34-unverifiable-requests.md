# K34: native HLS, keys and adverts cannot be verified

Found in a review by a model.

**How it showed.** The promise that a viewer plays only chunks of the manifest named no exception.

**Cause.** A browser's own HLS player and an AirPlay receiver fetch the title themselves, and offer a page no hook. An advert is chosen after the
title is signed, so no hash of it exists. A key may differ for each viewer, and a public manifest must not depend on it.

**Fix.** [K36](K36-page-played-unlisted-files.md) closes the part that can be closed. A CDN can no longer pass its own bytes off as an advert, nor
make Shaka choose native playback. With signed playlists, a wrong key turns verified ciphertext into noise, and not into a chosen picture. A stitcher also chose the IVs
and the order, which was [K176](K176-false-key.md). The promises now name what remains.

**Rejected.** A service worker does not see the requests of an AirPlay receiver. Refusing native playback would leave iPhones before iOS 17.1 with no
player. The adapter of video.js could set `overrideNative` in Safari, but that would end AirPlay and FairPlay for pages that have them today, and no Safari is at hand to test it.

**What remains.** The server of an advert can show any video in it, and native playback is as trustworthy as the CDN.

**Test.** "expected failure, K34" in `web/test/forgery.test.js` shows an advert's altered bytes reach the decoder.

**A limit, not a bug.** [Integration](../../docs/integration.md#limits) states it with its bound. The test is now an ordinary one, which also shows that the advert's server cannot change a segment of the title.
