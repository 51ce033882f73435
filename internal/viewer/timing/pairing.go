package timing

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// congestedReplyDelay is the excess over a connection's fastest reply that indicates a queue.
	congestedReplyDelay = 250 * time.Millisecond
	// pairingPauseFactor converts that excess to a pause, of at most maxPairingPause.
	pairingPauseFactor = 16
	maxPairingPause    = 30 * time.Second
)

// Joined is the reply to a join, in which a gateway that sees a surge of joiners names a PairingDelay.
type Joined struct{ PairingDelay time.Duration }

func (e Joined) apply(s Schedule, now time.Time) Schedule {
	s.pairingAt = now.Add(min(e.PairingDelay, protocol.MaxPairingDelay))
	return s
}

// PairingAt returns when the viewer starts to offer pairs to the candidates of its last join.
func (s *Schedule) PairingAt() time.Time { return s.pairingAt }

// Delayed is a request of a viewer with a funded pair. It has waited for Excess longer than the
// connection's fastest one, or was refused as overloaded with that retry time.
type Delayed struct {
	Excess    time.Duration
	IsRefusal bool
}

// A gateway cannot refuse the load of a full network in front of it, and a demand just above the capacity
// becomes a collapse. The origin can replace new pairs, so each viewer that sees a queue pauses those.
func (e Delayed) apply(s Schedule, now time.Time) Schedule {
	if e.IsRefusal || e.Excess > congestedReplyDelay {
		s.pairsNotBefore = FindLatest(s.pairsNotBefore, now.Add(min(e.Excess*pairingPauseFactor, maxPairingPause)))
	}
	return s
}

// PairsLost is the end of the last funded pair. An outage of the viewer's own network delays replies too,
// and its player now waits for new pairs. So the pause ends.
type PairsLost struct{}

// The work that the pause has deferred is due now. An earlier time would count the pause as the service's latency.
func (PairsLost) apply(s Schedule, now time.Time) Schedule {
	if s.pairsNotBefore.After(now) {
		s.pairsNotBefore = now
	}
	return s
}

// FindPairTime returns when a search, an offer or the first chain of a pair, which is due at dueAt, may force a frame.
func (s *Schedule) FindPairTime(dueAt time.Time) time.Time {
	return FindLatest(dueAt, s.pairsNotBefore)
}
