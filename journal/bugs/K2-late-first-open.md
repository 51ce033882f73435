# K2: A late copy of a first open escrowed its chains twice

**Found by** a review by a model. A tester, which is a model, then showed it on real processes.

**Symptom.** The open that starts a client-named session was repeated after a planned restore, or after 31 minutes, and opened a second chain. A copy of a refused one could succeed later.

**Cause.** Such an open creates its session if there is none, and an ended session left no trace.

**Fix.** From ledger version 4, a shard keeps the name of each such session that loses its row, ends with a generation, or is refused. An open with a kept name answers `unknown_session`.

**What remains.** The request carries no expiry and memory is finite, so names are kept for at least 24 hours, up to 262,144 on a shard. A still later copy opens chains that are funded, and refunded at their seal.

Every finite table has such a limit. Only a date in the request would remove it, which the clients of 0.4.0 do not send, or a row on disk for every session that ever was, which a flood of opens could grow without bound.

**Cost.** About 30 bytes for each name, and one lookup and one insertion for each client-named session.

**Test.** `TestLateCopyOfAFirstOpenStartsNoEndedSession`.

`TestCopyOfAFirstOpenAfterTheRetentionOpensNoChain` shows what remains, and is expected to fail.

**Ended in 0.6.0.** A name [carries a time](../decisions/dated-session-names.md), and a shard refuses one that is not later than all that it has forgotten.
`TestCopyOfAFirstOpenAfterTheRetentionOpensNoChain` asserts that. One case is inherent and is in the manual: a name that was refused as too far ahead, and whose copy outlasts the retention.
