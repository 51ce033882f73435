# K107: a broker that reuses an ID gets the removed host's key and certificate

**Found by** a tester (a model). After `broker remove 1` and `broker add 1` at a new address, the new host showed the old host's certificate, so the backup and billing could not call it. It also ran with a private key that the lost host still had.

**Cause.** `broker add` and `gateway add` issued nothing if a key of that name existed, and `remove` leaves it.

**Fix.** Adding a node that is not listed sets earlier files aside, as `renew-certificate` does. Deleting them in `remove` would not help a directory in which 0.4.0 has removed the node. Without the authority's key the files stay, since the operator has then supplied them.
For a broker that was not enough, and its ID is now refused: see [K132](K132-removed-host-answers-for-its-id.md).

**Test.** `TestNodeThatReusesAnIDGetsItsOwnKeyAndCertificate`. The tester's `readded-broker-keeps-old-certificate.sh` exited with 0 until K132, which refuses its `broker add`.
