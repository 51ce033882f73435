# K246: `watch` gets no alternate audio from peers

Found by a tester (a model), against the unchanged programs. It is not fixed, and costs only the share of bytes that peers serve.

**How it shows.** With ffmpeg, 22 of 25 video segments came from an uploader, and none of 26 audio segments.

**Cause.** Alternate audio has no read-ahead, so only a read that is not yet urgent can wait for a peer. Without a playhead, the video's last read stands for it, and a player reads both tracks at the same play time.

**Why it stays.** Neither of the two fixes was built. Letting an urgent read wait for a peer brings back the stalls of [K48](K48-stalls-in-native-playback.md), since nothing says how full the player's buffer is.
A read-ahead for audio is a new part of the scheduler, which would pay for chunks that a seek or a change of language discards.

**Test.** `TestAudioThatIsReadWithItsVideoComesFromAPeer` is an expected failure.
