# K101: a host that nobody signed got the page's CDN credentials

Suspected in a review by a model, and shown by a tester (a model) with Chromium.

**How it showed.** A steering manifest named a host that returned wrong bytes. The page repeated the request to it with the `Authorization` of
`prepareRequest`.

**Cause.** Three paths authorized a request without asking who had named its host: the refresh of the browser's cache, a premium file, and any host
that had served a copy of a public playlist.

**Fix.** The one function that adds credentials checks the host. It must be that of `titleUrl`, of the first playlist or of a signed base, the target
of a redirect from one of those, or one that `mapUrl` accepts.

**Cost.** A second CDN that needs credentials must be in the signed playlists. A steered host still gets the entitlement, without which it cannot
serve premium files.

**Tests.** "a host that only a steering manifest names gets no credentials" in `web/test/loading.test.js`.
