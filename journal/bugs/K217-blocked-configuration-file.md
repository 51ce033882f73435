# K217: a blocked read of `chunkpay.toml` stopped a gateway's ledger traffic

A tester, which is a model, found this regression of the fix of [K70](K70-disk-from-before-a-restore.md). When reads of the file blocked, as on a hung network file system, the gateway had no shard within 3 s.

Each read from a broker compared the restore with the file's, and once a second that loaded the file under a lock. The gateway now loads it in the background, and uses the last content meanwhile. A new restore thus takes effect up to a second later.

`TestPeekDoesNotWaitForALoad` covers the loading, and `TestGatewayReadsFromBrokersWhileItsConfigurationFileBlocks` its use with real brokers. Both fail if the load blocks. The tester's script passes.

A gateway that dialed within that second dropped the new connection again, with its requests, which made two tests of restores fail now and then. Each dial now waits up to 100 ms for a new read of the file.
`TestGatewayDialsWithTheRestoreThatItsFileHasJustReceived` fails without that.
