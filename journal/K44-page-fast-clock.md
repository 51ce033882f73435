# K44: a page with a fast clock paid for premium and never got it

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** With the device's clock 2 hours fast, a purchase of one hour was charged, and the premium rendition stayed locked.

**Cause.** The page compared the ledger's expiry with the device's clock. The cookie's `Expires` had the same fault.

**Fix.** `EntitlementHolder` keeps an offset to the service's clock, which each ticket sets. A viewer without peers gets no ticket, so the ledger's
replies correct the clock instead: an entitlement that the ledger calls valid lasts for 90 s more, and is read again before then. The cookie has
`Max-Age`.

**Cost.** A viewer without peers reads its quote up to three times after its entitlement ends, and about every 45 s while its clock says that a valid
one has ended.

**What remains.** Without a ticket, a slow clock is corrected only after the CDN's first refusal.

**Tests.** "works on a device whose clock is 2 hours fast" in `web/test/entitlement.test.js`, with peers, without them and with the cookie.

"expected failure, K44" in `web/test/clock.test.js` shows what remains.
