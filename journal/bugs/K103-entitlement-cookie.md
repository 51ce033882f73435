# K103: the entitlement cookie outlived the logout

Suspected in a review by a model, and shown by a tester (a model) with Chromium.

**How it showed.** After alice had logged out, bob played the premium rendition with her cookie.

**Cause.** Nothing deleted the cookie.

**Fix.** `Chunkpay.disconnect()` deletes it, and so does a title whose account has no entitlement. A title that has one writes it again before each
premium request, since another tab may have deleted it.

**Tests.** "leaves no cookie ..." in `web/test/entitlement.test.js`.
