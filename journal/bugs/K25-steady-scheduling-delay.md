# K25: an uploader with a steady scheduling delay slowed until it was dropped

Known from a review by a model. It was reproduced only in a simulation of the `Uplink`.

**Cause.** The rate controller allows at most 120 ms for scheduling, so that one long pause does not make it ignore a full buffer. On a host whose every timer is later than 135 ms, each echo
waits too, and looks like a standing queue. The rate fell to its minimum.

**Fix.** The least of the last three latenesses of the pacing timer, if all are within 2 s, is a steady delay. Twice that is allowed without a limit, and the pacer makes up for half of it.
Three times, as for pauses, would let a host that is throttled for 80 ms ignore a queue of 200 ms.

**Cost.** Such a host yields only to a queue above twice its own delay. A steady delay at the downloader is not measured, and still lowers the rate.

**Test.** `TestSteadySchedulingDelayDoesNotCollapseTheRate`.
