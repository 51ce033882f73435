# K156: a gateway whose clock had stepped back ignored a freeze

A tester, which is a model, found it in [the fix of K115](K115-frozen-page-dates.md). A gateway's clock was 60 s behind during a freeze, and the account still got tickets a minute after the correction.

That fix dated a page no later than its arrival, so the gateway's own clock ordered the pages. They are now ordered by the leaders' dates again, and the gateway's clock only decides whether a stored date may hide the next page.

The scripts of both bugs passed.

[K202](K202-frozen-page-order.md) has replaced this fix and its test.
