# K316: many relays or interfaces displaced the candidate that worked

**Cause.** A description kept its first 24 candidates by type, relays first. Many relays removed every direct route, so video went through TURN. Thirty container bridges removed the host's uplink.

**Fix.** Each type in each address family takes turns. A native viewer offers four addresses in each family, first the source of its route to the service.

**Tests.** `TestNoKindOfCandidateDisplacesAnother`, `TestHostWithManyInterfacesOffersItsUplink`, and the uploader with 30 bridges in `web/test/nat.test.js`.
