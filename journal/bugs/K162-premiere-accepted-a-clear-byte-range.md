# K162: `premiere` accepted a clear byte range that only an MPD listed

Found by a tester (a model), against the unchanged programs. Release 0.4.0 has it too.

**How it showed.** HLS listed the encrypted end of a single file, and the MPD its clear lead too. `premiere` listed the title, and the origin served the lead before the release.

**Cause.** The check that HLS lists all media compared files, not ranges. The origin serves whole files, so the MPD is not even needed for the leak.

**Fix.** The bytes of a file that no HLS range covers must be whole MP4 boxes without samples, such as `sidx` and `mfra`, which packagers write between the ranges.

**Cost.** A title whose playlists leave out part of a media file can no longer be a premiere. The command reads one box header for each such box.

**Test.** `TestMediaOutsideTheListedRangesIsRefused`. The tester's script passes.
