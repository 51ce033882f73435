# K31: uploaders that serve briefly, and colluding reporters, mislead the tracker

Known from simulations and a review by a model. It is not fixed.

**How it shows.** Uploaders that end each pair after the 8 chunks of a good report got 95% of first chains in one run of `sim` ([matching on evidence](../decisions/matching-on-evidence.md)). Colluding accounts
can have an honest uploader listed as a suspect, or report enough traffic to push small titles out of `savings`.

**Why there is no fix.** The service sees reports and tokens, and never a chunk. Accounts cost nothing, and two that collude can produce every message of an honest pair, so no rule on those messages separates them.

These were considered, and not built:

- A higher count than 8 chunks. The liars then serve that count, and honest short pairs prove nothing.
- Reporting an early `Goodbye` as a failure. An honest uploader sends one at each seek, change of title and departure, so that would make suspects of ordinary viewers.
- Keeping the oldest titles of `savings` in place of the largest. The service has no list of real titles, so the invented ones would then only have to come first. The totals stay exact either way.
- Counting only reports that a redeemed token backs. A failed pair has no token, and colluders pay each other.

Such liars deliver verified chunks and earn only for those, and the suspect list freezes nobody by itself. They cost more opens: 2.4 times as many in that run.

**Tests.** `TestLiarsThatServeBrieflyGetMostFirstChains`, `TestColludersMakeAnHonestUploaderASuspect` and `TestInventedTitlesEvictASmallRealTitle` are expected failures.
