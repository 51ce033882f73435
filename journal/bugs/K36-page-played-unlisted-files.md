# K36: the web players played forged bytes for any URL that the manifest lacks

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A CDN made the players show its own video, with no error, in six ways: the next title in the same hls.js, a forged index in
video.js, a steering host with a path in dash.js, URIs with `//`, the absent last segment of a DASH title, and a preload in Shaka.

**Cause.** The loader took every URL or range that it could not map to the manifest for an advert. Each way only had to make that mapping fail.
Besides, the loaders of hls.js stayed bound to the first title, and video.js read a file's index in a request that the adapter did not route.

**Fix.** The loader denies by default. `AdvertUrls` holds what verified playlists name outside the title: exact URLs for HLS, and resolved templates
for DASH, including those of an advert's own playlist or remote period. The separate players of interstitials pass, since only a signed playlist or
the page can start one. Adapters list the request types that carry no media, and route all others. The lookup reads consecutive slashes as one, as
`publish` does, so published titles play.

A file under its own name in an unknown directory is fetched from the origin and verified, so steering hosts with a path and the URL hooks of pages
keep working. It never comes from the cache, because the next episode may have the same names and an equal playlist.

The same mistake was in two more places. For a URL without an extension, the CDN's media type could make Shaka play it as a plain file. And a redirect
into another rendition's directory could swap two renditions.

**Rejected.** Admitting every host that a signed playlist names would admit the title's own CDN. Admitting every absolute `BaseURL` as a prefix fails
likewise for `https://cdn/` with a relative `film/` below it. The first version of the video.js probe ended with a load event, which VHS takes for a
failure; it expects a progress event.

**Cost.** A player whose page forgets to attach the next title's `Chunkpay`, or preloads it in Shaka, now fails. Playlists are parsed for adverts only
when a URL is not in the manifest. With K37 and K39, the download grew by 3.5 kB with gzip.

**Tests.** `web/test/forgery.test.js` plays each form in each player behind a CDN that forges media, and looks for a marker in all that reaches the
decoder. The plain players append the forgery. It also plays signed adverts, remote periods, interstitials and the page's own subtitles.
