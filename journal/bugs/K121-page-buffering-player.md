# K121: a buffering page waited a minute for a slow uploader

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** Shaka with `rebufferingGoal: 10` started after 65 s beside a healthy CDN, because its only uploader was slower than the title.

**Cause.** A segment waits for peers until shortly before the position reaches it. The position of a buffering player stands still, so the segment
never became due.

**Fix.** A segment is due at once while the playback rate is 0, which is how Shaka buffers. In any player, it waits no longer than the slack that it
had when it was requested.

**Cost.** A paused player with a slow uploader now fills its buffer from the origin.

**Tests.** `web/test/timeline.test.js`.
