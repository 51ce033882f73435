# K14: Representations that swap IDs made the wrong one premium

Known from a review by a model, and shown by a tester (a model): the origin served the second period's HDR segment to anyone, and refused its SDR segment.

**Cause.** `publish` compared the size, the codec family, the language, three descriptors and the order of bit rates. SDR and HDR agreed in all of those.

**Fix.** It also compares the whole codec string, the frame rate, the sampling rate and the essential, supplemental and accessibility descriptors. If two IDs of one period
still look alike, nothing shows whether another period swaps them, so the premium ones must be named for each period.

**Cost.** A title whose codec level varies between periods now needs names for each period too. The refusal lists them.

**Test.** Two new cases of `TestAmbiguousPremiumIDIsRefused`. The MPD of `TestHLSAndDASHShareTracksAndPremiumFiles` had Representations without any attribute, which is such a
tie, and now has the bandwidths that DASH requires.
