# K153: a correction of the device's clock took premium away

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A page learned from a ticket that its clock was 2 hours slow, and the viewer switched peers off. After the clock was corrected, the page had no
entitlement, with 59 minutes left, and a quote did not bring it back.

**Cause.** The offset of [K44](K44-page-fast-clock.md) is relative to the device's clock, and an offset from a ticket overruled the ledger's replies.

**Fix.** The page compares the device's clock with its monotonic one. After a step of more than 5 s, it reads a quote at once, and lets replies correct the offset
until the next ticket. A connection passes no offset from before a step to a later title.

**Rejected.** Keeping time by the monotonic clock alone fails where that stops during a suspension.

**Cost.** A viewer with an entitlement reads one quote after each step.

**Tests.** `web/test/clock.test.js`.

**A test that the fix outdated.** The player page's test of the end of premium moved `Date.now` by an hour. The page now takes that for a step of the clock and asks the ledger, which confirms the entitlement,
so the test failed in 6 of 6 runs. It then bought 36 s, which a slow host could use up before premium played. It now buys 9 s at a time until premium plays, and waits for the real expiry.
Its assertions are the same, and it also checks that the notice is not early.
