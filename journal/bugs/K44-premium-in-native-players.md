# K44: an entitled viewer of `watch` or `mobile` did not get premium

Found by a tester (a model): in 60 of 60 starts, the MPD lacked the premium Representation.

**Cause.** The ledger was first read in the background, and "not read yet" counted as "not entitled". The expiry was also compared with the device's clock.

**Fix.** A request that depends on the entitlement waits for the first read, for at most 2 s from its start. If the device's clock says that the entitlement has expired, the ledger
decides, since it returns one only while it is valid. Such an entitlement is read again every 10 s while it is in use.

**Cost.** Without a gateway, the first MPD or premium playlist of a title with premium renditions is up to 2 s late.

**Tests.** `TestFirstRequestOfAnEntitledViewerGetsPremium` and `TestFreeRenditionsPlayWithoutAnAnswerFromTheLedger`.
