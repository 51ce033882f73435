# K102: a page never played what its `Seeder` held

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A page whose `Seeder` had fetched a premiere fetched all 30 segments again to play it.

**Cause.** The peer counted the seeder's chunks as cached, but the page read only the session's own store.

**Fix.** On a miss there, the page reads through the peer, which sees both.

**Tests.** "gives a player of the page the chunks that it holds" in `web/test/seeder.test.js`.
