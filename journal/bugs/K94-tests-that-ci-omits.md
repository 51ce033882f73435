# K94: CI omits tests

**Found by** a review (a model). CI never ran `TestCampaign`, the history checker's planted bugs or `TestRestoreOfUnevenArchives`, although CONTRIBUTING.md said that it skips nothing. `scripts/test-overload.sh` failed in full.
Commit 2285778 and the tests of 66e0b6a had no independent review.

**Fix.** CI runs a campaign with every fault, two restores of uneven archives, and all 22 planted bugs. The planted bug "pause counts towards expiry" took six seeds, because the fix of [K4](K4-gateway-outage-expires-tokens.md)
is a second guard against it. It now removes both guards. [K93](K93-loosened-fault-tests.md) has the state of the overload scenarios, which take too long for CI.

**Test.** `TestContinuousIntegrationRunsTheOptionalHistoryTests`.
