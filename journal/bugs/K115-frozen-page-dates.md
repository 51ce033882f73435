# K115: a wrong clock at a broker's start made gateways ignore freezes

A tester, which is a model, found it on 0.4.0. All brokers restarted, and the first leader's clock was an hour ahead. A later freeze was acknowledged, but the gateways still enabled peers for the account.

The leader dates each page of frozen accounts, and a gateway ignores a page that is older than the one it has. The first pages were dated before the brokers had agreed on the time, so they hid every page of the next hour.

A date that is more than a second ahead of the gateway's clock now hides no later page. For a clock that is behind, the leader sends its pages again once the brokers agree on the time.
Ordering pages by log position would need no clock, but a gateway of 0.4.0 would then ignore the pages of one release during an upgrade.

The first fix caused [a regression](K156-gateway-clock-step.md).

The tester's script passed on the real programs.

[K202](K202-frozen-page-order.md) has replaced this fix and its test.

**What remains.** A broker of 0.4.0 sends no position, and a much earlier date can mean a corrected clock or a former leader's old page. The documented upgrade replaces the brokers first, except on Kubernetes.
The first upgraded leader's pages end the fault. `TestFreezeFollowsAWrongDateFromTheEarlierRelease` is expected to fail.

**Ended in 0.6.0.** Gateways [read the lists linearizably](../decisions/freeze-lists.md), so no date is involved, and brokers of 0.4.0 no longer share a cluster with them.
`TestListFollowsTheShardWhateverItsDateAndPosition` and `TestPagesOfThePreviousReleaseAreOrderedWithoutTheirDates` have the case of the wrong date.
