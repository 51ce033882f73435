# K174: some overload scenarios miss their speed goals

**Found by** restoring [the loosened tests](K93-loosened-fault-tests.md). Every run must still end with no violation and nothing pending.

After a total cut, a connection resumes only at TCP's next retransmission, which takes up to 16 s. A lower limit [keeps a long queue full](K17-long-packet-queue.md), so that miss is the cost of its fix.

**Open.** The scenarios keep their original limits, and a miss is marked as expected. [The documentation](../docs/overload.md#tests) has the figures.

**Test.** `TestConnectionsOutlastATotalCut` is expected to fail, and fails if it meets its goal. The other scenarios miss only in some runs, so they log a miss.
