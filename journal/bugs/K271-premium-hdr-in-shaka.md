# K271: Shaka played nothing without premium if the premium rendition was HDR

A tester, which is a model, found it in Chromium with the gamut P3.

**How it showed.** With a free SDR rendition and a premium PQ one, Shaka stopped at 0 s with status 403 in its default configuration.

**Cause.** The limit applied only in the ABR manager. Shaka first narrows the variants by the screen's HDR level, so the manager had only locked ones.

**Fix.** That of [K248](K248-premium-below-free.md): the criteria that narrow the variants get only free ones.

**Test.** "Shaka plays a free SDR rendition ..." in `web/test/premium-layouts.test.js` failed without it. The tester's script passes.
