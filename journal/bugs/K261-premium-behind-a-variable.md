# K261: a page missed a premium rendition behind an HLS variable, or in an MPD that starts with white space

A tester, which is a model, found it in Chromium.

**How it showed.** Without premium, Shaka stopped with status 403 on a variant `{$directory}/index.m3u8`, and hls.js did not unlock it after a purchase. dash.js stayed at 0 s on an MPD with a line end before `<?xml`.

**Cause.** The reader of the top playlist expanded no variables, and parsed a signed MPD more strictly than `publish` and the players do. It then found no premium rendition.

**Fix.** It expands the playlist's variables, and parses every MPD with `parseXml`.

**Tests.** "... avoids the premium rendition of ..." in `web/test/premium-layouts.test.js` failed in both cases without the fix. `web/test/renditions.test.js` also covers `QUERYPARAM`.
