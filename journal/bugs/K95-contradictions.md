# K95: the documents contradict each other or the code

**Found by** a review (a model), which listed 18 contradictions.

| | Contradiction | Resolution |
| --- | --- | --- |
| X1 | Tokens "cannot be lost", but the limits list losses | The README and the runbook link to the limits. A lost device takes its unacknowledged tokens with it, for which no fix is possible |
| X2 | No outage shortens a window, but one of the gateways did | The stronger promise: K4 stops the windows, and what remains of it is a known issue |
| X3 | A restore credits nothing twice, but P2 was withdrawn for it | The stronger promise. Only an override breaks P2 |
| X4 | A restore keeps the audit exact, except in two cases | The exceptions are real, and each page now names or links to them |
| X5 | No route named the role `backup` | The specification was wrong. The test of roles now includes `backup` |
| X6, X7 | Who may set `final`, and whether an open needs a session | The specification was wrong |
| X8 | The changelog named a route that the specification lacks | It names the documented route |
| X9 | A statement lists each item, or the last 10,000 | The limit is stated where the promise is |
| X10 | A refusal has no effect, but uses up a sequence | A refusal moves no credit. Storing it is what makes a repeat safe |
| X11 | What is taken of `pending` | The specification points to the rule |
| X12 | "Earnings are never taken back", but a chargeback's debt takes them | The heading now says "corrections", and the debt is named |
| X13 | A rolling restart fails no HTTP request, or one on an idle connection | Unchanged. The first describes a check of the history checker. No server can close an idle HTTP/1.1 connection without that race |
| X14 | Every write is idempotent, but old revisions conflict | A repeat of the applied change succeeds, as the code had it |
| X15 | A frozen account gets no ticket, but did in an outage | The stronger promise: K30 |
| X16 | The runbook froze suspects on a list that is no proof | The runbook follows the reference page |
| X17 | Seeding never runs on a metered link, which some cannot detect | The page says which cannot. No fix is possible there |
| X18 | The shipped nginx and Caddy files had no health check | The stronger promise: K18 and K20 |

The README also gives the failover time at full size.

**Test.** The role test in `test/openapi` fails with the old specification. The other resolutions are text, and no second reader has checked them.
