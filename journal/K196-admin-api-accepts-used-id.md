# K196: The admin API accepted a removed broker's ID, and settings without a member

**Found by** a tester, which is a model, by reading the fix of [K132](K132-removed-host-answers-for-its-id.md), and by a review by a model. The test then showed both on real processes.

**Symptom.** `PUT /v1/brokers/ID` added a broker under the ID of a removed one, whose host can still answer for it. `PUT /v1/settings` could drop a member's address, so that no gateway dialled it.

**Cause.** Only `broker add` checked the ID, by a certificate in the operator's directory, and only `broker remove` compared the addresses with the members.

**Fix.** The record of the settings keeps the last 512 IDs that have left `brokers`, and no change may add one. A change that omits a broker first asks the leader of shard 0 for the members.
Removals by 0.4.0 left no record in the ledger, so only `broker add` knows those.

**Test.** `TestAdminAPIRefusesAnOmittedMemberAndAUsedID`.
`TestAdminAPIRefusesAnIDThatTheReleaseHasRemoved` shows that rest, which a second tester (a model) reproduced, and is expected to fail.
