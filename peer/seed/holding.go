package seed

import (
	"context"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/peer"
)

const (
	// noSlot marks an earlier title.
	noSlot = -1
	// idleTimeout is the time without an upload after which a title is dropped, since
	// its connection has a cost to the service.
	idleTimeout = 15 * time.Minute
	// rotationInterval is the time without an upload after which the next held range
	// is announced, if it has at least minAnnouncedLength chunks.
	rotationInterval   = 30 * time.Second
	minAnnouncedLength = 64
	// uploadTimeConstant is the averaging time of a holding's upload rate.
	uploadTimeConstant = 30 * time.Second
)

// holding is one title that a Seeder serves. The Seeder's mutex guards its fields.
type holding struct {
	peer    *peer.Peer
	slot    int
	release func()
	// maxSize is the cache that the holding needs, in bytes.
	maxSize int64
	// initial is the Peer's statistics when the holding began.
	initial      peer.Statistics
	uploadedSize int64
	// uploadRate is in bit/s.
	uploadRate float64
	// keptUntil protects a holding from replacement while its downloaders find it.
	keptUntil          time.Time
	usedAt, rotatedAt  time.Time
	announcedRangeRank int

	// cancelClose is nil until the holding begins to close. closeErr is set before closed is closed.
	cancelClose context.CancelFunc
	closeErr    error
	closed      chan struct{}
}

func newHolding(p *peer.Peer, slot int, now time.Time) *holding {
	initial := p.Statistics()
	return &holding{
		peer: p, slot: slot, maxSize: initial.CacheBytes, initial: initial, uploadedSize: initial.UploadedBytes,
		usedAt: now, rotatedAt: now, closed: make(chan struct{}),
	}
}

func (h *holding) isClosing() bool { return h.cancelClose != nil }

func (h *holding) isExpired(now time.Time) bool {
	return now.Sub(h.usedAt) > idleTimeout && now.After(h.keptUntil)
}

// addCounters adds the holding's counters to statistics, and returns the Peer's.
func (h *holding) addCounters(statistics *Statistics) peer.Statistics {
	current := h.peer.Statistics()
	if h.slot != noSlot {
		statistics.FetchedBytes += current.OriginBytes
	}
	statistics.UploadedBytes += current.UploadedBytes - h.initial.UploadedBytes
	// A loss can take Earned below its initial value.
	statistics.Earned += current.Earned - min(h.initial.Earned, current.Earned)
	statistics.Lost += current.Lost
	statistics.Unknown += current.Unknown
	return current
}

// measureUploads returns the bytes uploaded since the last tick.
func (h *holding) measureUploads(now time.Time) int64 {
	size := h.peer.Statistics().UploadedBytes - h.uploadedSize
	h.uploadedSize += size
	h.uploadRate += (float64(8*size)/tickInterval.Seconds() - h.uploadRate) * float64(tickInterval) / float64(uploadTimeConstant)
	if size > 0 {
		h.usedAt = now
	}
	return size
}

// rotateRange announces the next held range if the current one has no downloaders.
// An announcement names one range.
func (h *holding) rotateRange(now time.Time) {
	if now.Sub(h.usedAt) < rotationInterval || now.Sub(h.rotatedAt) < rotationInterval {
		return
	}
	h.rotatedAt = now
	ranges := slices.DeleteFunc(h.peer.ListHeldRanges(), func(held peer.Range) bool { return held.Count < minAnnouncedLength })
	if len(ranges) > 1 {
		h.announcedRangeRank = (h.announcedRangeRank + 1) % len(ranges)
		h.peer.ServeFrom(ranges[h.announcedRangeRank].First)
	}
}
