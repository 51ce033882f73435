# K269: `publish` locked an intro that a free rendition also lists

Found by a tester (a model), against the unchanged programs. Release 0.4.0 has it too.

**How it showed.** Both HLS playlists began with one intro, which had its own period in the MPD. If the master listed the premium variant first, `watch` removed the intro from the MPD, and dash.js and video.js stopped at its end.

**Cause.** A Representation becomes premium with the HLS track that has most of its files. Both tracks had all of them, and the first won.

**Fix.** Among equally close tracks, a free one keeps the Representation free, unless `--premium` names it. The files were already public. A title that has the wrong label must be published again.

**Test.** `TestPeriodThatAFreeRenditionAlsoListsIsFree` fails without the fix, whichever format names the premium rendition. The tester's script passes.

**The other direction.** A second tester (a model) named the intro's period as premium too, as the error for an ambiguous ID suggests. The first of the tied HLS tracks then became premium, also if it was the free one.
A part that several tracks have in common now marks none of them, and its label goes to a premium one. `TestPremiumPeriodOfASharedIntroLocksNoFreeRendition` fails without that.
