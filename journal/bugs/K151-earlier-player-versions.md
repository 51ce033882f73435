# K151: titles failed in video.js 8.10 and dash.js 5.0

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** With video.js 8.10.0, the key of an AES-128 title got `not_listed`. With dash.js 5.0.0, subtitles never loaded. Both worked in 0.4.0.

**Cause.** [K36](K36-page-played-unlisted-files.md) routes every request of an unknown type, and that video.js sets no `requestType`. By reading, 0.4.0 verified
nothing with it. The dash.js adapter called `getExternalSubtitles`, which 5.0.0 lacks.

**Fix.** That call is optional. `attachVideojs` throws below 8.11.8, which bundles VHS 3.12.0, and `peerDependencies` says so. The tester's encrypted title plays
in 8.11.8. The versions between 8.10.0 and 8.11.8 were not tried.

**Rejected.** Passing requests without a type would verify nothing, and a key cannot be told from a segment without one.

**Cost.** A page with an earlier video.js must upgrade it.

**Tests.** `web/test/adapters.test.js`. The tester's script passes with video.js 8.11.8 in place of 8.10.0.
