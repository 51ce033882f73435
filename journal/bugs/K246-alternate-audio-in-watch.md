# K246: `watch` got no alternate audio from peers

Found by a tester (a model), against the unchanged programs. It cost only the share of bytes that peers serve.

**How it shows.** With ffmpeg, 22 of 25 video segments came from an uploader, and none of 26 audio segments.

**Cause.** Alternate audio had no read-ahead, so only a read that was not yet urgent could wait for a peer. Without a playhead, the video's last read stands for it, and a player reads both tracks at the same play time.

**Fix.** Without a playhead, each read of alternate audio asks an uploader for one later chunk: the first missing one that is at least 3 s from being urgent, within the read-ahead. No read waits for it, and the origin is never asked early.
Letting an urgent read wait for a peer was rejected, because it brings back the stalls of [K48](K48-stalls-in-native-playback.md).

**Cost.** A seek or a change of language discards about 6 s of paid audio. An uploader that has another language refuses one request for each read, as it does for a player with a playhead. In virtual time, with chunks of 0.25 to 6 s,
that did not lower its share of the video.

**Test.** `TestAudioThatIsReadWithItsVideoComesFromAPeer` fails without the fix. It also requires that no chunk is fetched twice, and that an uploader without the audio still serves all the video.
