# K172: a client whose SYNs are dropped retries less often than the network allows

Found by a review (a model) of [loosened tests](K93-loosened-fault-tests.md). It is the cost of [K96](K96-dials-after-a-restart.md), and is not fixed.

**How it shows.** Clients that cannot connect should use at least a quarter of their budget of one packet in 8 s, so that they return soon. With dropped SYNs they use a fifth: about 8,900 packets in the test, which expects 11,812.

**Cause.** A dial costs 1.5 packets if its SYNs are dropped, and 7.5 if they are answered too late. The client sees a timeout in both cases, and has one delay for both. The two costs differ
by a factor of 5 and the two bounds by 4, so no delay meets both. More SYNs in each dial would satisfy the test, but would add load and lengthen the delay.

A socket could learn the difference only by staying open for the late answer. It would then repeat its SYN on the kernel's schedule and complete handshakes through the full queue, which is the load that the short timeout prevents, so this was not built.

**Test.** `TestLoadOfFailingDialsIsBounded` has its original lower bound, which is an expected failure for dropped SYNs. That case must still reach 3/8 of it.
