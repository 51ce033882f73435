# K149: a root-relative advert under a base URL got status 404

Found by a tester (a model), against the unchanged programs. The fix of K38 caused it, so no release has it.

**How it showed.** With `publish --base-url http://cdn/film/`, a playlist named `/film/adverts/bumper.ts` among relative segments. `publish` reported that players load it unverified, and `watch` answered 404.

**Cause.** `findSignedPath` resolved the URI against the playlist's URL before it compared base URLs, and so took it for a file of the title. `publish` does not know the playlist's host, and took it for an advert.

**Fix.** If a URI is under a base URL only after that resolution, the manifest decides. It lists every file of the title that is not optional, so a required file that it lacks is an advert.
A listed file is verified, and a missing part or a gap still gets 404.

**Cost.** None is known.

**Test.** `TestRootRelativeAdvertUnderABaseURLPlays`.
