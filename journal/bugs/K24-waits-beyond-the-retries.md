# K24: two waits outlasted a client's retries

A review by a model found both from the code.

**After a restore, no broker had an index of references,** so every deposit was refused until one had built it. That took 20 s for 20 million references, and grows with their number, while a client retries for 30 s.
`restore` now builds each broker's index. The cost is that time before the cluster starts, and disks whose references take twice the space. `TestReferencesOfTheReleaseDeduplicateFromDisk` checks that the index
exists before the first start, and that it deduplicates. The time of a large restore was not measured again.

**A bulk write waited about a minute for a broker that hung after the handshake,** because its timeout grows with the body, for slow links. While a request is unanswered, the client now makes a handshake with that broker
every 3 s, and turns to the next if one takes 10 s. A shorter timeout would have ended uploads on slow links. The repeat has the same call ID, so it is safe. `TestBulkWriteLeavesABrokerThatHangsAfterItsHandshake` shows it, in 13 s.
