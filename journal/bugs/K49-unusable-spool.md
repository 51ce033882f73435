# K49: with a CDN that ignores `Range`, a full or emptied cache stopped playback

Found by a tester (a model), who deleted the cache directory, and limited the file size, during playback.

**Cause.** The response of such a CDN is copied to a temporary file in the cache directory, and that file's error became the read's.

**Fix.** The directory is created again. If the file still fails, the range is requested again and read without it.

**Cost.** While the disk is unusable, each chunk takes two requests, and is read from the start of its file.

**Test.** `TestUnusableSpoolDirectoryDoesNotFailReads`.
