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

**Other errors.** That tester also showed that status 500 or 403, or the page of a captive portal, still deleted a stored title. Only status 404 or 410, or a signature that is not trusted, now deletes it, and every failed read of the list is repeated early.
Earlier titles also outlast those three faults. The rule that status 500 for a manifest is an outage had missed a seeder's paths, which start with the title's name. The cost is that a title that is refused for good,
as a deleted one is by a store that answers 403, keeps its files and is requested every 30 s, until another title takes its slot or, for an earlier title, the seeder closes. The three tests have these errors too.
The tester's script passes with each of the three faults.

**Status 400.** A tester (a model) showed that an earlier title was given up after status 400, since only a list of errors was repeated. Earlier titles now use the rule of stored ones: every failed load of the manifest is repeated,
unless it shows that the title is withdrawn. An error of the cache or the wallet still ends the attempt. The case "status 400" of `TestEarlierTitleIsServedAfterAnOutage` failed without the fix.
