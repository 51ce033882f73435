package timing

import "time"

// refusalSeriesGap is the time without a refusal that ends a series. It exceeds the longest delay of a retry.
const refusalSeriesGap = Period + 10*time.Second

// retryState describes the current series of retryable refusals.
type retryState struct {
	firstRefusedAt, lastRefusedAt time.Time
	// notBefore is the earliest frame that the retry of background work may force.
	notBefore time.Time
}

// Refused is a retryable refusal of a request that left at SentAt.
type Refused struct {
	SentAt       time.Time
	IsOverloaded bool
}

// The election of a leader refuses the requests of a moment, so the first frame of a series is
// repeated promptly. Overload, or a second refusal, lasts longer and affects a large part of the
// audience. The retries then leave with any other frame, or force one within a period.
func (e Refused) apply(s Schedule, now time.Time) Schedule {
	retries := &s.retries
	if now.Sub(retries.lastRefusedAt) > refusalSeriesGap {
		retries.firstRefusedAt = now
	}
	retries.lastRefusedAt = now
	isFirstFrame := !e.SentAt.After(retries.firstRefusedAt)
	// A retry that shares an earlier frame and is refused again does not postpone the forced one.
	if (e.IsOverloaded || !isFirstFrame) && !retries.notBefore.After(now) {
		retries.notBefore = now.Add(s.drawDelay(Period/2, Period))
	}
	return s
}

// FindRetryTime returns when a retry forces a frame. From readyAt, it shares any frame that leaves.
func (s *Schedule) FindRetryTime(readyAt time.Time, urgency Urgency) time.Time {
	if urgency == Awaited {
		return readyAt
	}
	return FindLatest(readyAt, s.retries.notBefore)
}
