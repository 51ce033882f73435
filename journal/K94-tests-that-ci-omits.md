# K94: CI omits tests

**Found by** a review (a model). CI never runs `TestCampaign`, the history checker's planted bugs or `TestRestoreOfUnevenArchives`, although CONTRIBUTING.md said that it skips nothing. `scripts/test-overload.sh` fails in full.
Commit 2285778 and the tests of 66e0b6a had no independent review.

**Open.** CONTRIBUTING.md now says what CI omits.

**Test.** `TestContinuousIntegrationRunsTheOptionalHistoryTests` is expected to fail.
