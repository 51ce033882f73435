package packet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// jitterInterval is the time for which a link keeps one draw of its jitter.
const jitterInterval = 50 * time.Millisecond

// Link is one direction of an access link: a drop-tail queue that all its flows share,
// followed by a delay. It never reorders packets. The zero value has no limit and no delay.
type Link struct {
	// BitsPerSecond counts whole packets. With 0, the link has no queue.
	BitsPerSecond float64
	// A packet that would wait for longer than QueueLength is dropped.
	QueueLength time.Duration
	// A packet takes Delay, plus a uniform part of Jitter.
	Delay, Jitter time.Duration
	LossFraction  float64

	// freeAt is when the queue will be empty, and lastExitAt when its last packet leaves the link.
	freeAt, lastExitAt time.Duration
	// drawnJitter applies until jitterExpiresAt.
	drawnJitter, jitterExpiresAt time.Duration
}

// enqueuePacket returns when a packet of size bytes leaves the link, unless the queue is full.
func (l *Link) enqueuePacket(size int, now time.Duration, random *rand.Rand) (exitAt time.Duration, isQueued bool) {
	l.freeAt = max(l.freeAt, now)
	if l.BitsPerSecond > 0 {
		if l.freeAt-now > l.QueueLength {
			return 0, false
		}
		l.freeAt += time.Duration(float64(size) * 8 * float64(time.Second) / l.BitsPerSecond)
	}
	l.lastExitAt = l.computeExitTime(now, random)
	return l.lastExitAt, true
}

// computeExitTime returns when a packet that needs no link time leaves the link.
func (l *Link) computeExitTime(now time.Duration, random *rand.Rand) time.Duration {
	if l.Jitter > 0 && now >= l.jitterExpiresAt {
		l.drawnJitter, l.jitterExpiresAt = time.Duration(random.Int64N(int64(l.Jitter))), now+jitterInterval
	}
	return max(max(l.freeAt, now)+l.Delay+l.drawnJitter, l.lastExitAt)
}

func (l *Link) drawLoss(random *rand.Rand) bool {
	return l.LossFraction > 0 && random.Float64() < l.LossFraction
}

// Host is one device's access link. The flows of several Networks may share it concurrently. The
// difference between those Networks' clocks is then an error in its queues.
type Host struct {
	Uplink, Downlink Link
	// mutex guards the unexported fields of both links.
	mutex sync.Mutex
}

// enqueuePacket is Link.enqueuePacket for one of the host's links.
func (h *Host) enqueuePacket(link *Link, size int, now time.Duration, random *rand.Rand) (exitAt time.Duration, isQueued bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return link.enqueuePacket(size, now, random)
}

// measureDelay returns the time that one of the host's links adds to a packet that needs no link time.
func (h *Host) measureDelay(link *Link, now time.Duration, random *rand.Rand) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return link.computeExitTime(now, random) - now
}

// MeasureUplinkQueue returns the time for which a packet would wait for the uplink at now.
func (h *Host) MeasureUplinkQueue(now time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(h.Uplink.freeAt-now, 0)
}

// Path leads from a Sender to a Receiver.
type Path struct {
	Sender, Receiver *Host
	// CoreDelay is the one-way delay between the two access links.
	CoreDelay time.Duration
}

// measureAckDelay returns the time that an acknowledgement sent now needs. It waits behind the
// packets that are in the queues now, but takes no link time and is never lost, since the
// next one would repeat it.
func (p Path) measureAckDelay(now time.Duration, random *rand.Rand) time.Duration {
	return p.Receiver.measureDelay(&p.Receiver.Uplink, now, random) + p.CoreDelay +
		p.Sender.measureDelay(&p.Sender.Downlink, now, random)
}

// measureRoundTrip returns the round trip of a small packet through the current queues.
func (p Path) measureRoundTrip(now time.Duration, random *rand.Rand) time.Duration {
	reversed := Path{Sender: p.Receiver, Receiver: p.Sender, CoreDelay: p.CoreDelay}
	return p.measureAckDelay(now, random) + reversed.measureAckDelay(now, random)
}
