package timing

import "time"

// refusalSeriesGap is the time from a refusal to the next refused frame that ends a series. It exceeds the longest
// delay of a retry. It excludes that frame's reply time, since a new series would add prompt retries to a congestion.
const refusalSeriesGap = Period + 10*time.Second

// RequestBackoff spaces the retries that somebody waits for. In a long outage, its ceiling grows to Period.
var RequestBackoff = Backoff{Initial: 100 * time.Millisecond, Limit: 4 * time.Second}

// retryState describes the current series of retryable refusals. A viewer can have dozens of refused
// requests, which would cost a frame each if each had a time of its own. So they share these times.
type retryState struct {
	firstRefusedAt, lastRefusedAt time.Time
	// frameCount frames of the series were refused, the last of which left at lastSentAt.
	frameCount int
	lastSentAt time.Time
	// awaitedAt and backgroundAt are the earliest frames that a retry may force, for each Urgency.
	awaitedAt, backgroundAt time.Time
}

// Refused is a retryable refusal of a request that left at SentAt.
type Refused struct {
	SentAt       time.Time
	RetryAfter   time.Duration
	IsOverloaded bool
}

// The election of a leader refuses the requests of a moment, so the first frame of a series is
// repeated promptly. Overload, or a second refusal, lasts longer and affects a large part of the
// audience. The retries of background work then leave with any other frame, or force one within a period.
func (e Refused) apply(s Schedule, now time.Time) Schedule {
	retries := &s.retries
	if e.SentAt.Sub(retries.lastRefusedAt) > refusalSeriesGap {
		*retries = retryState{firstRefusedAt: now}
	}
	retries.lastRefusedAt = now
	if e.SentAt.After(retries.lastSentAt) {
		retries.frameCount++
		retries.lastSentAt = e.SentAt
		ceiling := RequestBackoff.FindOutageCeiling(retries.frameCount, now.Sub(retries.firstRefusedAt), Period)
		retries.awaitedAt = now.Add(DrawJitteredDelay(&s.random, ceiling, e.RetryAfter))
	}
	// A retry that shares an earlier frame and is refused again does not postpone the forced one.
	if (e.IsOverloaded || retries.frameCount > 1) && !retries.backgroundAt.After(now) {
		retries.backgroundAt = now.Add(drawDelay(&s.random, Period/2, Period))
	}
	return s
}

// RetriesRestarted ends the series of refusals. A retry has succeeded, or somebody has begun to wait, or the gateway has changed.
type RetriesRestarted struct{}

func (RetriesRestarted) apply(s Schedule, _ time.Time) Schedule {
	s.retries = retryState{}
	return s
}

// restartBackoff makes the retries due, but keeps the age of the series. If the next frame
// is refused too, the outage has not ended, and a new series would repeat all its prompt retries.
func (r retryState) restartBackoff() retryState {
	return retryState{firstRefusedAt: r.firstRefusedAt, lastRefusedAt: r.lastRefusedAt}
}

// FindRetryTime returns when a retry forces a frame. From readyAt, it shares any frame that leaves.
func (s *Schedule) FindRetryTime(readyAt time.Time, urgency Urgency) time.Time {
	if urgency == Awaited {
		return FindLatest(readyAt, s.retries.awaitedAt)
	}
	if s.retries.backgroundAt.After(s.retries.lastRefusedAt) {
		return FindLatest(readyAt, s.retries.backgroundAt)
	}
	return FindLatest(readyAt, s.retries.awaitedAt)
}
