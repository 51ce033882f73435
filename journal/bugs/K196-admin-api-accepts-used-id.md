# K196: The admin API accepted a removed broker's ID, and settings without a member

**Found by** a tester, which is a model, by reading the fix of [K132](K132-removed-host-answers-for-its-id.md), and by a review by a model. The test then showed both on real processes.

**Symptom.** `PUT /v1/brokers/ID` added a broker under the ID of a removed one, whose host can still answer for it. `PUT /v1/settings` could drop a member's address, so that no gateway dialled it.

**Cause.** Only `broker add` checked the ID, by a certificate in the operator's directory, and only `broker remove` compared the addresses with the members.

**Fix.** The record of the settings keeps the last 512 IDs that have left `brokers`, and no change may add one. A change that omits a broker first asks the leader of shard 0 for the members.

**Removals by 0.4.0.** A second tester (a model) showed that these left no record. None can be derived: adding and removing broker 8 leaves the same ledger as doing so with broker 9. Only the certificates in the operator's directory know.
So a record that an earlier release has changed refuses every new ID until a request has reported the removed ones. `broker add` reports the unlisted certificates. To report them at the upgrade was not possible, since no command of the new release is part of it.

**Cost.** A program that adds brokers to an upgraded cluster needs `removed_ids` once. A tester noticed that this includes the `broker add` of 0.4.0, which checks no ID, so the refusal and the changelog name the new binary. A certificate that was supplied in advance for a later broker counts as a removal in that first report.

**Related faults,** from testers' leads, each shown on real processes first. The settings accepted one broker ID twice, and a new broker at another's address. `broker remove` and `--retire-key` exited with 0 for an ID that had never existed, so a typing error
looked like the removal of a dead host or a leaked key. Both can still be repeated.

**Tests.** `TestAdminAPIRefusesAnOmittedMemberAndAUsedID`, `TestAdminAPIRefusesAnIDThatTheReleaseHasRemoved` and `TestCommandsRefuseAnIDThatNeverExistedOrIsRepeated`.
