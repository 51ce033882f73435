# K260: a refused request for a free file was repeated with the entitlement

A review by a model suspected it, and tests reproduced it in a page and in `watch`.

**How it showed.** A CDN answered 403 for a free segment or playlist, as it does for an expired signature, and the repeat had the viewer's entitlement. A page sent it even to the CDN of a title without premium renditions.

**Cause.** The repeat for a guarded premium directory ([K235](K235-guarded-premium-directory.md)) applied to every file of the title.

**Fix.** The repeat has the entitlement only if the title has a premium rendition, and the file is neither the playlist nor a segment of a free one.
A manifest does not tell whose an init section is, so that and the top playlist still get it after a refusal, as the manual says.

**Cost.** A CDN that guards a segment which a free rendition also lists now refuses it to entitled viewers too. It already refused it to all others.

**Tests.** `TestRefusedFreeFileGetsNoEntitlement`, and "is not sent after a refusal of ..." in `web/test/entitlement.test.js`. All five cases failed without the fix.
