# K234: running seeders ignored a changed premiere

Found by a tester (a model), against the unchanged programs.

**How it showed.** The operator postponed a premiere. A seeder dropped the opening 15 minutes after the old time, and held nothing at the release.

**Cause.** A seeder remembered only the titles for which it had drawn, and never read their entries again. So it also ignored an earlier time, a larger share and a cancellation.

**Fix.** It keeps the last entry and one random number for each title. A changed entry replaces the pending fetch, a missing one ends it, and an unreadable list changes nothing.
What the device already holds is kept until the listed time, also after a restart. One number for all versions of an entry keeps the total share as listed.

**Cost.** A premiere that is moved more than 24 hours ahead is dropped and fetched again. The download limit still bounds what a list can cause.

**Test.** Six of the seven cases of `TestSeederFollowsAChangedPremiere` failed without the fix. The tester's scripts for a postponed and a cancelled premiere pass.
