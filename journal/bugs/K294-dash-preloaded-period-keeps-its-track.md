# K294: in dash.js, a preloaded period keeps its track when the entitlement begins or ends

Found by a tester (a model), against the unchanged programs and dash.js 5.3.0.

**How it showed.** The first period of an MPD had only a free AdaptationSet, and the second had a free and a premium one. If the entitlement ended in the first period, dash.js went on preloading the second in premium, got status 403, and stopped (4 of 4 runs). After a purchase in the first period, the second stayed free (3 of 3 runs).

The fix of K287 exposed the stop for this title. The build before it passed 2 of 2 runs, because it never reached premium in the second period.

**Cause.** `selectTracks` in `web/src/adapters/dash-tracks.ts` sees only the active period. If that changes its track, dash.js discards the preloaded periods. Otherwise they keep their tracks, and "streamInitialized" does not come when one becomes active.

**Fix.** When the lock changes, the adapter also checks the preloaded periods. If one needs another track, it seeks forward by 1 ms, so that dash.js discards them and chooses their tracks again.

**Cost.** In that case, the page sees a "seeking" event, and the preloaded segments are loaded again in the other rendition.

**Failed attempts.** Selecting tracks on "periodSwitchCompleted" passed the script of the purchase. After an expiry, dash.js still got status 403 and reported an error, because it preloads before that event. A seek to exactly the current position changed nothing.

**Test.** Both tests in `web/test/dash-preload.test.js`, which use a stub of the player, fail without the fix. The tester's two scripts pass, in one run each, and so do eight of its other cases with several periods. No tester has examined the fix, and it was not run with a live MPD or a dash.js before 5.3.
