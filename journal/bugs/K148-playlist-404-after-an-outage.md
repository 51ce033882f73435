# K148: a playlist got status 404 after one failure of its host

Found by a tester (a model), against the unchanged `watch`.

**How it showed.** The title's host had the playlists, and a signed base URL had only the segments. After one 503 from the title's host, the player got 404 for that playlist,
and again 12 s later, when the host was healthy. Release 0.4.0 has the first 404. The second came from the fix of K48, which avoids a failed host until a background request to it succeeds.

**Cause.** `fetchText` returned an alternative host's refusal as the answer, although a CDN of segments need not have the playlists.

**Fix.** After an alternative's refusal, the playlist is requested from its own host. If that is still unavailable, the player's request waits, as in any outage.

**Cost.** Each attempt during such an outage sends one request that the alternative refuses.

**Test.** `TestPlaylistSurvivesAFailureBesideACDNOfSegments`.
