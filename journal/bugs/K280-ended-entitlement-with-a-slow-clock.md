# K280: an entitlement that had ended stopped dash.js and Shaka on a device whose clock is slow

A tester, which is a model, found it in Chromium.

**How it showed.** Premium had ended, and the viewer returned with a clock that was 10 minutes slow. The player started with the premium rendition and got status 403. dash.js stayed at 0 s, and Shaka failed.

**Cause.** The page judged the stored entitlement by the device's clock until a ticket or a quote arrived, which is after the first segment.

**Fix.** Before the top playlist of a title with premium renditions reaches the player, a page with such an entitlement reads a gateway's `Date`, and drops the entitlement if it has ended. If that date is wrong, the ledger's quote restores it.

A second tester (a model) showed that only the first name in `gatewayUrl` was asked, so the bug remained while that host was down. All names are now asked at once.

**Cost.** An entitled viewer sends one `HEAD` request to each gateway name for each title with premium renditions, and its first frame waits for the answer. Any viewer of such a title waits for the read of its storage. Both waits together end after 2 s. With a premium codec or premium DASH audio, a storage that hangs adds the 5 s of [K248](K248-premium-below-free.md) before them.
If no gateway answers in that time, or a proxy hides `Date`, the device's clock decides as before. Distrusting the entitlement then would take premium from paying viewers in every outage of the gateways, which playback must outlast.

**Tests.** "is not used by player ... after its end" in `web/test/entitlement.test.js` failed for both players without the fix. The tester's script passes. "expected failure, K280" there shows what remains.

**Ended** by [the playlist filter](../decisions/premium-filter.md). The first refusal of a premium file reloads the player without premium, so the check of the gateway's date only saves that reload. The tests "is given up by player ..." cover all four players.
A refusal without CORS headers looks like a network error, and causes no reload.
