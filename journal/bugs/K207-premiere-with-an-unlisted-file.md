# K207: `premiere` accepted a title beside a clear, unlisted video

Found by a tester (a model), against the unchanged command: a title was published in the origin's directory, beside the encoder's `source.mp4`.

**Cause.** The check walked the manifest, and the origin serves the directory.

**Fix.** `premiere` refuses any file of that directory that is not the manifest's, listed by a playlist, or part of an interstitial. It cannot see a file that is added later.

**Test.** `TestUnlistedFileOnTheOriginIsRefused`. The tester's script passes.
