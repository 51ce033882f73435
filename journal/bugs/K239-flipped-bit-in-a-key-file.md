# K239: a flipped bit in a key file gave another valid key

**Found by** a tester, which is a model. With one bit of `ledger-1.key` flipped, a broker refused valid tokens with the final `bad_tag`. With one of `account.key`, it acknowledged a deposit to an account that nobody owns. `status` and `audit` showed nothing.

**Cause.** Any bytes of the right length are a valid secret, and the files had no checksum.

**Fix.** Each secret has one in a line before the PEM block, which release 0.4 ignores. A service does not start with a damaged file, a running broker keeps the key that it has loaded, and `bundle` refuses to copy one.
`bundle` adds the checksum to the files of earlier releases, so the upgrade steps have every bundle sent once.

| Option | Verdict |
| --- | --- |
| Digests in the replicated settings | A damaged leader would store the wrong one and stop the healthy brokers, and it does not cover gateways |
| A PEM header | Tried first. It broke a script that reads a key by dropping the lines that start with a dash |
| Services rewrite their files with a checksum | A rewrite that races with the deletion of a leaked key would bring it back |

A tester of the fix (a model) showed that `bundle` spread later damage of the operator's copy, and a file that was no PEM any more. It now adds the checksum to that copy too, and refuses such a file. Damage from before the first `bundle` stays unnoticed. Private keys need none, since a damaged one makes signatures that fail.

A tester also saw `bundle` accept flipped bits in TLS keys. That is no bug. Each of the 1,928 bits of a broker's, a gateway's and the public key was flipped in turn, and `bundle` accepted 473, 475 and 453 of them.
Every accepted file yielded the original private key, and matched its certificate. The format has bytes that the parser ignores, such as a copy of the public key.

**Tests.** `TestNoFlippedBitChangesASecret` and `TestBundleProtectsTheSecretsOfAnEarlierReleaseWithAChecksum`. The tester's script passes for both keys.
