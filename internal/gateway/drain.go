package gateway

import "time"

const (
	// MaxDrainTime bounds the time for which a stopping gateway keeps its viewers.
	MaxDrainTime = 20 * time.Second
	// drainInterval is the time between two rounds of disconnections.
	drainInterval = 100 * time.Millisecond
	// minDrainCount is the least number of viewers in a round. Their logins cost the
	// other gateways about one core.
	minDrainCount = 100
)

// drainViewers disconnects the viewers at an even rate, so that their logins do not
// reach the other gateways in one burst. It takes the mutex.
func (h *hub) drainViewers() {
	for remainingRounds := int(MaxDrainTime / drainInterval); remainingRounds > 0; remainingRounds-- {
		var remainingCount int
		h.update(func() { remainingCount = h.drainRound(remainingRounds) })
		if remainingCount == 0 {
			return
		}
		time.Sleep(drainInterval)
	}
}

// drainRound disconnects one round's share of the viewers that await no reply, and
// returns the number of viewers that remain.
func (h *hub) drainRound(remainingRounds int) int {
	quota := max(minDrainCount, h.viewers.countViewers()/remainingRounds+1)
	for _, v := range h.viewers.slots {
		if v != nil && v.pendingCount == 0 {
			h.writeOutput(v)
			h.removeViewer(v, causeShutdown)
			if quota--; quota == 0 {
				break
			}
		}
	}
	return h.viewers.countViewers()
}
