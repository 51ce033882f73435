# K205: a restart of `watch` ended a title that is redirected or imports a variable

Found by a tester (a model), against the unchanged `watch`. Release 0.4.0 has it too.

**How it showed.** After a restart, each segment on the edge host of a redirect had status 404, and another rendition's playlist with `EXT-X-DEFINE:IMPORT` 502, until the player reloaded the top playlist.

**Cause.** What the playlists had said about each URL was only in memory. [K160](K160-stitched-key-404-after-a-restart.md) and [K188](K188-base-url-after-a-restart.md) had fixed two cases of that.

**Fix.** The hosts, the playlists with their variables, and the files that have moved are saved in the cache directory. A later run with the same manifest and mode uses them, and saves them again.
A route ends after 16 runs that served the top playlist without it, which bounds the file, and does not apply if other base URLs give its URL another path.
The first two fixes took a request for the top playlist as the end of the earlier player, so one `HEAD` of it ended the playback, at once or at the next restart, as testers (models) showed.
A saved route never lets a file pass unverified, so an advert that `watch` relays still needs that reload.

| Option | Verdict |
| --- | --- |
| Load the playlists again at an unknown URL | The CDN may redirect to another edge or token this time |
| Take the longest end of an unknown URL that is a file of the title | An advert's `0.m4s` would be answered with the title's |

**Cost.** One small file is written for each playlist that changes it. It has no query, but may hold a token that is part of a path or of a variable, so only its owner can read it.

**Test.** `TestRedirectedTitleWithVariablesPlaysAfterRestarts`. The tester's script passes.
A tester (a model) also saw that a redirect could give a saved URL to another file of the title. The first refusal also ended with a read of the top playlist. It now lasts as long as the route,
so a CDN that honestly reuses a URL for another file of the title is refused too, and the error names the file to delete.
`TestRedirectCannotReplaceAFileOfTheRunBefore`, `TestSavedRouteUnderTheTitleExpiresAfterSixteenRunsWithNewPlayers` and the test above failed without this, and the tester's two scripts pass.
