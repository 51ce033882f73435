# K294: in dash.js, a preloaded period keeps its track when the entitlement begins or ends

Found by a tester (a model), against the unchanged programs and dash.js 5.3.0. It is open.

**How it showed.** The first period of an MPD had only a free AdaptationSet, and the second had a free and a premium one. If the entitlement ended in the first period, dash.js went on preloading the second in premium, got status 403, and stopped (4 of 4 runs). After a purchase in the first period, the second stayed free (3 of 3 runs).

The fix of K287 exposed the stop for this title. The build before it passed 2 of 2 runs, because it never reached premium in the second period.

**Cause.** `selectTracks` in `web/src/adapters/dash-tracks.ts` sees only the active period. If that changes its track, dash.js discards the preloaded periods. Otherwise they keep their tracks, and "streamInitialized" does not come when one becomes active.

**Test.** The two tests named "expected failure, K294" in `web/test/dash-preload.test.js` show it with a stub of the player.
