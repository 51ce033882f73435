# CI on a slower machine

## Problem

CI passed in 979 s on the development machine, and failed twice on the CI machine, whose steps need about 1.2 times the CPU time.
The second run failed seven browser tests and one Go test, all in the first minutes after the builds.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| On a fresh checkout, each of the first six test files encoded the shared titles | Two files alone spent 95 of their 200 s of CPU time in ffmpeg | The build phase encodes them once |
| Six files started about 40 pages at once on 11 cores | The failed pages had stalled for 6 to 9 s, and had fallen to the lowest rendition | A test starts only while 40% of the cores' time is idle |
| Each window started a renderer for Chromium's address bar | 12 such processes used 10 s, beside 49 s for the pages | Two features are disabled |
| A first failed pair excluded its uploader for 2 minutes, which is longer than a test waits | "A pair forms through a neighbour" failed when 30 pages shared 6 cores | The product's first exclusion lasts 10 s |
| The end of a pause of pairing dated deferred redemptions from its start | `bench` reported 11 s where the gateway had seen 1.5 s, in 3 of 6 runs on a loaded host | The client dates them from the pause's end, and 8 of 8 runs passed |

The first guess for the last row was a stall of the disk, behind the build cache. The brokers' logs had no election, and the gateway no slow request, which ruled it out.

## Options

| Option | Result |
| --- | --- |
| Repeat a failed test | Rejected. It would have hidden the last two rows, which were faults of the product |
| Run the browsers and the Go tests one after the other | Not tried. By the steps' durations it needs about 27 minutes, on fast machines too |
| **Pace the browser tests by idle time** | With six files on 6 cores in place of 11, they took 817 s and 3,300 s of CPU time. One test failed, which raced playback against pairing |

With all changes, CI took 934 s on an idle host. Six of the browser files, among them those that had failed, passed three times on 3 cores with three files at once.
The test of probes had been fed by peers again, and failed once in CI: below the buffer floor, an ordinary load looks like a probe to the CDN. It is fed from the cache, which does not cover the whole-segment probe that only fast peers cause.

A run beside eight busy loops took 1,080 s, and failed one test: `TestShortCongestionBehindALongQueue` had 2,158 queued packets, against a limit of 2,000. The short burst scenarios then got a step of their own.
Four further runs of that test had 0, 0, 98 and 741, so the recovery itself is near the limit, and the cause is not established. The test's budget is 1.5 times the steady demand, which the shorter frames have lowered by about a quarter.
