package hub

import (
	"math/rand/v2"
	"time"
)

const (
	// MaxDrainTime bounds the time for which a stopping gateway keeps its viewers.
	MaxDrainTime = 20 * time.Second
	// drainInterval is the time between two rounds of disconnections.
	drainInterval = 100 * time.Millisecond
	// minDrainCount is the least number of viewers in a round. Their logins cost the
	// other gateways about one core.
	minDrainCount = 100
	// activeViewerTime covers the back-off of a viewer whose request has been refused.
	activeViewerTime = 3 * time.Second
)

// DrainViewers disconnects the viewers at an even rate, so that their logins do not
// reach the other gateways in one burst. It returns by deadline, and takes the mutex.
func (h *Hub) DrainViewers(deadline time.Time) {
	countRounds := func() int { return int(time.Until(deadline) / drainInterval) }
	for remainingRounds := countRounds(); remainingRounds > 0; remainingRounds = countRounds() {
		var remainingCount int
		h.Update(func() { remainingCount = h.drainRound(remainingRounds) })
		if remainingCount == 0 {
			return
		}
		time.Sleep(drainInterval)
	}
}

// drainRound disconnects one round's share of the viewers that await no reply, and
// returns the number of viewers that remain.
func (h *Hub) drainRound(remainingRounds int) int {
	h.DisconnectIdleViewers(max(minDrainCount, h.viewers.countViewers()/remainingRounds+1))
	return h.viewers.countViewers()
}

// ShedViewers is drainRound for a gateway that lacks the ledger. Viewers that await a reply
// leave at once, since only another gateway can give it.
func (h *Hub) ShedViewers(remainingRounds int) {
	for _, v := range h.viewers.slots {
		if v != nil && (v.awaitsReplies() || h.now-v.lastReceivedAt < activeViewerTime) {
			h.disconnectViewer(v)
		}
	}
	h.drainRound(remainingRounds)
}

// DisconnectIdleViewers disconnects up to count viewers that await no reply.
func (h *Hub) DisconnectIdleViewers(count int) {
	// A viewer that returns takes a slot that has just been freed, so the start varies.
	slots := h.viewers.slots
	for offset, start := 0, rand.N(len(slots)+1); offset < len(slots) && count > 0; offset++ {
		if v := slots[(start+offset)%len(slots)]; v != nil && !v.awaitsReplies() {
			h.disconnectViewer(v)
			count--
		}
	}
}

// disconnectViewer sends the output of v, and leaves v to another gateway.
func (h *Hub) disconnectViewer(v *viewer) {
	h.outbox.writeOutput(v)
	h.removeViewer(v, causeShutdown)
}
