# K170: a viewer did not find an uploader that had started just before it

Found by a developer (a model), when the upgrade test with real viewers failed 3 of 3 runs, also with 0.4.0 alone. A wait of 5 s in that test then hid it.

**Cause.** A viewer's first announcement precedes its first chunk, and the tracker extrapolates it at the rate of playback. A player that then read a whole title corrected it after 2 s,
but only in the client, where a correction waits for a frame, which can be a minute away. A downloader that started within about two chunks' play time moved at the same rate as the extrapolated
uploader, so none of its searches listed that uploader as a holder. The first guess, that the 2 s were the cause, was wrong: the wait of 5 s worked because the extrapolation gained a lead.

**Fix.** A viewer without sources sends its announcement at once when it is more than 6 s ahead of real time, and again whenever that lead has doubled. The tracker then knows at least about half of the lead.
A downloader that misses it by less than 250 ms finds it in its second search, 2 s later.

| Option | Verdict |
| --- | --- |
| A frame for every correction | Every player that fills a buffer would send one every 2 s, also in a swarm with many holders |
| One frame after the first 6 s | A downloader that also reads ahead would pass the announced range |
| The downloader offers to viewers that do not hold its next chunk | It would also work with an uploader of 0.4.0, but opens a chain for every such guess in every crowd |

**Uploaders of 0.4.0.** Until its next frame, such an uploader has told the service exactly what a viewer that holds nothing has. No tracker or downloader can tell the two apart, so the upgrade test
still waits 5 s after starting one. It no longer waits for an uploader of this release.

**Cost.** For a viewer without sources, at most 3 more frames after a join or a seek if it buffers 30 s, and 11 if it reads a title of 2 hours.

**Tests.** `TestDownloaderFindsAnUploaderThatHasJustReadTheTitle` failed in its 3 cases without the fix. `TestReadingAheadCostsFewFrames` bounds the cost.
`TestRollingUpgradeFromTheReleaseFailsNoRequest` and `TestDataOfEarlierReleasesOpensAfterAFullStop` show the fix with real processes.
