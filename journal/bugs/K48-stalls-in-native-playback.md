# K48: a silent HTTP/2 connection, a hung CDN or a frozen uploader stalled playback

Found by a tester (a model), against the unchanged `watch`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One silent HTTP/2 connection stopped playback for 332 s | A timeout resets only its stream, so each retry used the same connection | A ping after 10 s of silence, with a timeout of 10 s |
| With the first of two CDNs hung, playback stalled for 13 s in every 27 | After 10 s, the player's own read probed the failed host | The alternative stays until a background request of one byte succeeds. A timeout in a body also counts as a failure |
| After a seek, alternate audio waited 17 s for a frozen uploader | Its deadline came from the video cursor, which cannot move while the player is blocked | With `SetPlayhead`, the deadline follows the playhead. Without it, a read waits for peers for at most 2 s |

**Cost.** An idle HTTP/2 connection sends a ping every 10 s until it closes after 90 s. A player that reports no playhead buys alternate audio only from a peer that delivers within about 1.5 s.

**Tests.** `TestSilentHTTP2ConnectionIsReplaced`, `TestHungHostDelaysOneReadAndReturnsLater` and `TestAudioReadAfterASeekDoesNotWaitForASilentUploader`.
The playback test of alternate audio reads 23 s ahead, and now states that with `SetPlayhead`.

A test of this fix found K148.

**A regression of this fix.** Without a playhead, a read of audio never asked an uploader whose requests for video would take longer than its 1.5 s, and came from the origin. The test that showed this had been given a playhead.
Such a read is now requested beyond the pipeline, since an uploader serves the earliest deadline first. `TestAudioWithoutAPlayheadUsesTheVideosPair` failed in 2 of its 4 cases without that.
