# K16: a replica is promoted without a file that only a silent broker has

**Found by** a review (a model), and reproduced by a tester (a model): one broker is silent, a second has lost a history file, and the third replica is rebuilt. Nothing was lost. Statements answered 503 until the silent broker returned.

**Open, and no fix is known.** No rule can fetch a file from a broker that does not answer. Delaying the promotion until it does would not bring the file closer, and would leave the ledger itself with two voters for
as long as that broker is away, which may be for good. The replica is not ready meanwhile, `status` says to keep the silent broker's disk, and `broker remove` waits.

**Test.** `TestReplicaIsNotPromotedWithoutAFileThatASilentBrokerMayHave` is expected to fail.

**Since 0.6.0** the manual states this limit with the rebuilding of a disk. `TestReplicaVotesButRefusesStatementsWithoutAFileThatASilentBrokerMayHave` asserts its bound, in place of the expected failure.
