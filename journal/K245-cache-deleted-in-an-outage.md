# K245: `seed` deleted its cache if the origin was down at its start

Found by a tester (a model), against the unchanged programs.

**How it showed.** A seeder that held a premiere restarted while the origin was unreachable for 3 s. It held nothing at the release.

**Cause.** A stored title needs its manifest, and any error in loading that deleted the title. The list of premieres had failed too, and was next read after 10 minutes.

**Fix.** After an outage or a timeout the title stays, and is tried again at least every 30 s, until it starts or another title takes its slot. Any other error still deletes it.
The list is read again when a title has started, and during an outage after 30 s, doubling to 10 minutes.

**Cost.** An outage of the origin causes up to five more reads of the list by each seeder.

**Tests.** `TestStoredTitleSurvivesAnOutageAtTheStart` and `TestListOfPremieresIsReadSoonAfterAnOutage` failed without the fix. The tester's script passes.

**Earlier titles.** A second tester (a model) found the same mistake in `seed --earlier-titles`, which tried each title once and then served none. `mobile` also deleted the cache of such a title. After an outage or a timeout, both now keep
the cache and repeat the attempt in the background, after 1 s, doubling to 30 s. Until the origin answers, that cache is not counted against the limit. `TestEarlierTitleIsServedAfterAnOutage` failed for both without the fix, and the tester's script passes.
