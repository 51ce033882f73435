# K191: a seeder abandoned a premiere if its ticket was late

Found by a model that read the fix of [K131](K131-premiere-not-retried.md), and shown in simulated time.

**Cause.** A seeder that was connected but had no ticket after 20 s concluded that its login may not have the title. An overloaded gateway, one without the list of frozen accounts, and a rollout of 0 have the same effect, and end.

**Fix.** The seeder gives up only if the gateway has refused the ticket because it refused the announcement. `Client.TicketRefusal` returns that refusal. After any other failure it tries again until the release.

**Test.** `TestPremiereNeedsATicketForItsTitle`. Its cases `unavailable`, `overloaded` and `disabled` failed without the fix.
