# K283: audio that was bought ahead was evicted unread from a small cache

Found by a tester (a model), against the unchanged programs. The fix of [K246](K246-alternate-audio-in-watch.md) caused it, so no release has it.

**How it showed.** With `--cache-mib 4` and 2.4 Mbit/s, `watch` paid a peer for 32 audio chunks, and fetched 24 of them from the origin again.

**Cause.** Eviction exempted only the video's window and the reads in progress. If the window alone filled the cache, an audio chunk was evicted as soon as it arrived.

**Fix.** Unread alternate audio is exempt while its play time is within `ReadAhead` of the cursor, on either side, since a player may read its audio later than its video. After a seek or a change of language, the cursor leaves that range, so the exemption ends.

**Cost.** A cache that is smaller than the read-ahead also holds about 6 s of audio.

**Test.** `TestPrefetchedAudioIsNotEvictedUnread` fails without the fix. The tester's script fetched 109% of the played bytes before the fix, and 100% after it, with 2 and with 4 MiB.
