package harness

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// gatewayLoss is the absence of one session after a fault of its gateway. It counts from the
// time in the workload, since a viewer cannot know when a silent gateway has failed.
type gatewayLoss struct {
	faultAt time.Time
	// returnedAt is nil until the next login.
	returnedAt atomic.Pointer[time.Time]
}

// hasDelayed reports whether a request was due before the return. It accepts a nil receiver.
func (l *gatewayLoss) hasDelayed(dueAt time.Time) bool {
	if l == nil {
		return false
	}
	returnedAt := l.returnedAt.Load()
	return returnedAt == nil || dueAt.Before(*returnedAt)
}

// findGatewayFault returns the start of the last gateway fault up to now, or zero.
func (g *generator) findGatewayFault(now time.Time) (faultAt time.Time) {
	start := g.startTime.Load()
	for index := range g.Workload.Events {
		if event := &g.Workload.Events[index]; start != nil && event.Target == workload.Gateway {
			if at := start.Add(event.At.Duration()); !at.After(now) && at.After(faultAt) {
				faultAt = at
			}
		}
	}
	return faultAt
}

// recordDial measures the return of a session that began before a gateway fault, has had a
// connection, and dials again for another reason than a disconnect event.
func (s *session) recordDial(now time.Time) {
	faultAt, previous := s.generator.findGatewayFault(now), s.loss.Load()
	if !s.dueAt.Before(faultAt) || !s.isStarted.Load() || previous != nil && previous.faultAt.Equal(faultAt) {
		return
	}
	if reconnectAt := s.reconnectAt.Load(); reconnectAt != nil && reconnectAt.After(faultAt) {
		return
	}
	viewer, loss := s.viewer.Client(), &gatewayLoss{faultAt: faultAt}
	connectionCount := viewer.Stats().Connections
	if connectionCount == 0 || !s.loss.CompareAndSwap(previous, loss) {
		return
	}
	go func() {
		// The client keeps a silent connection until its replacement is ready.
		const pollInterval = 50 * time.Millisecond
		for ; viewer.WaitConnected(context.Background()) == nil; time.Sleep(pollInterval) {
			if returnedAt := time.Now(); viewer.Stats().Connections > connectionCount && viewer.Connected() {
				loss.returnedAt.Store(&returnedAt)
				s.generator.Recorder.AddSample(faultAt, measure.ReconnectLatency, returnedAt.Sub(faultAt))
				return
			}
		}
	}()
}

// isSparedByFault reports whether, at dueAt, other viewers are returning from the fault of a
// gateway that this session did not use. A later joiner may have dialed that gateway, and does not count.
func (s *session) isSparedByFault(dueAt time.Time) bool {
	faultAt := s.generator.findGatewayFault(dueAt)
	return s.dueAt.Before(faultAt) && dueAt.Sub(faultAt) < returnPeriod && s.loss.Load() == nil
}
