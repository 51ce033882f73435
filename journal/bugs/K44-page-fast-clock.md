# K44: a page with a fast clock paid for premium and never got it

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** With the device's clock 2 hours fast, a purchase of one hour was charged, and the premium rendition stayed locked.

**Cause.** The page compared the ledger's expiry with the device's clock. The cookie's `Expires` had the same fault.

**Fix.** `EntitlementHolder` keeps an offset to the service's clock, which each ticket sets. A viewer without peers gets no ticket, so the ledger's
replies correct the clock instead: an entitlement that the ledger calls valid lasts for 90 s more, and is read again before then. The cookie has
`Max-Age`.

**Cost.** A viewer without peers reads its quote up to three times after its entitlement ends, and about every 45 s while its clock says that a valid
one has ended.

**A slow clock.** At first, a page without a ticket noticed the end only when the CDN refused a request, because a quote does not tell the time. An entitled page that has no ticket after 5 s now sends one
`HEAD /v1/directory`, and moves its clock forward to the header `Date`, which gateways expose. It never moves the clock back by it, since a cache may make that header early. This costs one request for each such title,
and one more after each step of the clock. Polling the ledger would have cost a read from every premium viewer each minute while the kill switch is on.

A tester (a model) then had a proxy write a `Date` 2 hours ahead, which took a paid hour away. If that header would end the entitlement, the page now keeps it and asks the ledger, as after a step of the clock.

**Tests.** "works on a device whose clock is 2 hours fast" in `web/test/entitlement.test.js`, with peers, without them and with the cookie. "ends by the service's clock ..." in the same file, and `web/test/clock.test.js`.
