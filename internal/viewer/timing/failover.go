package timing

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// FailoverDelay is the time for which a request may have no reply, or awaited work only
	// refusals as unavailable, before the viewer tries another gateway. A gateway answers within 2 s.
	FailoverDelay = 3 * time.Second
	// ReplyTimeout replaces it while other frames arrive.
	ReplyTimeout = 30 * time.Second
)

// LinkStatus describes a logged-in connection.
type LinkStatus struct {
	// ReceivedAt is the time of the last frame from the gateway.
	ReceivedAt time.Time
	// OldestSentAt is when the oldest request without a reply left, or zero.
	OldestSentAt time.Time
	// OutageStartedAt is when the first request left that the gateway has refused as unavailable or
	// unknown, and OutageConfirmedAt the time of the last such refusal. Any success resets both.
	OutageStartedAt, OutageConfirmedAt time.Time
	// IsRetrying is set while the request of that last refusal is pending.
	IsRetrying bool
}

// FindSilenceTime returns when a request has waited too long for any frame, or zero.
func (l *LinkStatus) FindSilenceTime() time.Time {
	if l.OldestSentAt.IsZero() {
		return time.Time{}
	}
	return FindLatest(l.OldestSentAt, l.ReceivedAt).Add(FailoverDelay)
}

// FindFailoverTime returns when the connection counts as failing, so that the viewer dials another
// gateway. The viewers of a silent gateway notice it with their own frames, which are spread already, so they
// dial promptly. An outage of the ledger concerns every gateway, so background work waits for a longer one.
func (l *LinkStatus) FindFailoverTime(urgency Urgency) time.Time {
	failoverAt := FindEarliest(l.ReceivedAt.Add(protocol.IdleTimeout), l.findOutageTime(urgency))
	if !l.OldestSentAt.IsZero() {
		failoverAt = FindEarliest(failoverAt, l.OldestSentAt.Add(ReplyTimeout))
	}
	return FindEarliest(failoverAt, l.FindSilenceTime())
}

// findOutageTime returns when the gateway has failed to reach the ledger for too long, or zero.
func (l *LinkStatus) findOutageTime(urgency Urgency) time.Time {
	if l.OutageStartedAt.IsZero() {
		return time.Time{}
	}
	failoverAt := l.OutageStartedAt.Add(FailoverDelay)
	if urgency == Background {
		failoverAt = l.OutageStartedAt.Add(Period / 2)
	}
	// Only the retries of awaited work are frequent enough to show in time that the outage has ended.
	if l.OutageConfirmedAt.Before(failoverAt) && (urgency == Background || !l.IsRetrying) {
		return time.Time{}
	}
	return failoverAt
}
