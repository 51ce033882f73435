# A later quote corrects the refusal of a purchase that never left

**Problem.** A reviewer (a model) let two tabs buy while the gateways were paused, and reloaded one. Its request had not left, so it was refused as `unavailable`, without the ledger. The other tab's purchase then went through.
The reloaded tab showed "Try again. Nothing was charged." beside a new quote, and the viewer paid twice. The page announced another tab's purchase only if two of its own quotes differed, and this page had none from before.

| Option | Result |
| --- | --- |
| Send the stored purchase, which its quote makes safe | The next page may open days later, and would charge for a click that the viewer has forgotten |
| Ask the ledger once before the refusal | The other tab's purchase may arrive just after that answer |
| Compare every later quote with that of the refused purchase (chosen) | The wallet already holds that quote. The library emits the refusal again with `already_purchased`, so every page gets the correction |

Until the page has a quote that shows the other purchase, a click uses a quote from before it, which the ledger refuses. So no order of events leaves "Try again" beside a quote that would buy twice.
