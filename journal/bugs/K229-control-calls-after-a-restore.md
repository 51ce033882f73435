# K229: a gateway's control calls kept the brokers' addresses from before a restore

**Found by** a review by a model, and then shown on real processes.

**Symptom.** A cluster was restored on new hosts while the former brokers still ran. A running gateway that received the new `chunkpay.toml` served balances from the restored brokers, but every statement ended as `unavailable`. Its reports of deliveries and its checks of the clock use the same calls.

**Cause.** The router takes the addresses of the restored file, but the control calls kept the file that the process had read at its start. A failed dial makes the next one use the replicated address, which hid the bug if the former hosts were down.
A broker that has missed the restore refuses a gateway only after the handshake, so no dial failed.

**Fix.** Control calls ask the router for a broker's address. The heartbeats of a host already followed the file.

**Tests.** `TestControlCallsUseTheAddressesOfARestore` always fails without the fix. `TestStatementFollowsARestoreWhileTheFormerHostsRun` failed in 3 of 6 runs without the fix. In the others, a dial had probably failed during the change, and so selected the replicated address.
