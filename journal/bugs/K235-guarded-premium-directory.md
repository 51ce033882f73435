# K235: `watch` sent no entitlement for the playlist of a premium rendition

Found by a tester (a model), against the unchanged programs. Release 0.4.0 has it too.

**How it showed.** A CDN checked the entitlement on the whole directory of a premium rendition. A viewer who had paid got status 403 for its playlist, whereas a page played.

**Cause.** `watch` and `mobile` added the entitlement only for the files of premium tracks. Playlists and init sections are not among those.

**Fix.** Like a page, they repeat a refused request for a file of the title with the entitlement. They remember the path unless that is refused too, so other files still go without it.

**Cost.** One refused request for each such file in each run.

**Test.** `TestEntitlementIsAddedIfACDNGuardsThePremiumDirectory` failed without the fix. The tester's script passes.
