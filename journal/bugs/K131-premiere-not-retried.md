# K131: one failed request made a seeder skip a premiere for good

Found by a tester (a model), with one status 503 for the manifest.

**Cause.** The entry left the pending list before its fetch, and each title is sampled once.

**Fix.** After a failure it returns to the list, with a delay that doubles from 2 s to 10 minutes, until the release. A title that the gateway [refuses](K191-premiere-after-a-ticket-timeout.md) is not
tried again, since each attempt could replace a seeded range.

**Test.** `TestPremiereIsTriedAgainAfterAFailure`.
