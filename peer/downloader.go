package peer

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	// starvationTimeout is how long the sources have to raise a low buffer before
	// another is added, and bufferGrowthStep the rise that counts.
	starvationTimeout = 4 * time.Second
	bufferGrowthStep  = 500 * time.Millisecond
	// recentDecay is applied to source.recentBytes at each tick.
	recentDecay = 0.97
	// localOnlyTimeout is the time until a chunk is urgent above which only sources in the Peer's own network
	// are asked for it, if one holds it. It exceeds minPeerSpan, so that the wait never makes the buffer low.
	localOnlyTimeout = 2 * minPeerSpan
)

// downloader owns the sources, and decides from the buffer's history how many are needed.
type downloader struct {
	env    *environment
	cache  *chunkCache
	origin *originFetcher

	sources []*source
	// planner is nil without a gateway.
	planner *pairing.Planner
	// handover holds the pairs of the previous title until the Peer first needs uploaders, and is otherwise nil.
	handover *pairing.Handover
	// bufferLowAt is the last time that the buffer was low or a surplus source was dropped.
	bufferLowAt time.Time
	// progressAt is the last time that the buffer was not low, or rose by
	// bufferGrowthStep above bufferBaseline without the origin, or a source was added.
	progressAt     time.Time
	bufferBaseline time.Duration
	// deliveredAt is the time of the last verified chunk from any source.
	deliveredAt time.Time
}

// trackBufferLocked updates the record of the buffer, and reports whether it is low.
func (d *downloader) trackBufferLocked(now time.Time) (bufferLow bool) {
	buffered := d.cache.measureBufferLocked(now)
	if bufferLow = d.isBufferLowLocked(now); bufferLow {
		d.bufferLowAt = now
	}
	if !bufferLow || buffered >= d.bufferBaseline+bufferGrowthStep && now.Sub(d.origin.fetchedAt) > starvationTimeout/2 {
		d.progressAt, d.bufferBaseline = now, buffered
	}
	d.bufferBaseline = min(d.bufferBaseline, buffered)
	return bufferLow
}

// isStarved reports whether the current sources have failed to raise a low buffer.
func (d *downloader) isStarved(now time.Time) bool { return now.Sub(d.progressAt) > starvationTimeout }

// isOfferedLocked reports whether a source holds the chunk at index, or has yet to
// say what it holds.
func (d *downloader) isOfferedLocked(index uint32) bool {
	return slices.ContainsFunc(d.sources, func(s *source) bool {
		return s.state != pairDraining && s.plan.HasSlot() && (s.have.Bitmap == nil || s.have.Contains(index))
	})
}

func (d *downloader) isRequestedLocked(id manifest.ChunkID) bool {
	for _, source := range d.sources {
		if source.findRequest(source.encodeIndex(id)) >= 0 {
			return true
		}
	}
	return false
}

// countRequestsLocked returns the number of outstanding requests.
func (d *downloader) countRequestsLocked() (count int) {
	for _, source := range d.sources {
		count += len(source.requests)
	}
	return count
}

// canRequestLocked reports whether any source could take another request.
func (d *downloader) canRequestLocked(now time.Time) bool {
	return slices.ContainsFunc(d.sources, func(s *source) bool { return s.canRequestLocked(1, now) })
}

// requestChunkLocked asks the fastest, for its weight, of the sources that satisfy holds for chunk,
// and reports whether one is expected to deliver it within timeout.
func (d *downloader) requestChunkLocked(chunk *manifest.Chunk, timeout time.Duration, now time.Time, holds func(*source) bool) bool {
	var best *source
	var bestDelay time.Duration
	// A busy local source will be free in time, so a distant chunk waits for it.
	awaitsLocal := timeout > localOnlyTimeout && slices.ContainsFunc(d.sources, func(s *source) bool {
		return s.proximity.IsSameNetwork() && s.state == pairActive && holds(s) && now.Sub(s.deliveredAt) < starvationTimeout
	})
	for _, source := range d.sources {
		// A spare source gets a chunk periodically, which keeps the pair open. That
		// is cheaper than a new pair when the source is needed.
		isIdle := len(source.requests) == 0 && now.Sub(source.deliveredAt) > d.env.policy.IdleTimeout/2
		if !holds(source) || !source.canRequestLocked(chunk.Size, now) || awaitsLocal && !source.proximity.IsSameNetwork() && !isIdle {
			continue
		}
		delay := source.estimateDelay()
		if delay >= timeout {
			continue
		}
		delay = time.Duration(float64(delay) / source.getWeight())
		if isIdle {
			delay = 0
		}
		if best == nil || delay < bestDelay {
			best, bestDelay = source, delay
		}
	}
	if best == nil || !d.canSpendLocked(best.price) {
		return false
	}
	best.requestLocked(chunk, timeout, now)
	return true
}

// canSpendLocked reports whether the spending limit allows one more token of
// the given price, in addition to one for each outstanding request.
func (d *downloader) canSpendLocked(price uint32) bool {
	if d.env.settings.SpendingLimit == 0 {
		return true
	}
	total := uint64(d.env.usage.readStats().CreditPaid) + uint64(price)
	for _, source := range d.sources {
		total += uint64(len(source.requests)) * uint64(source.price)
	}
	return total <= d.env.settings.SpendingLimit
}

// isBufferLowLocked reports whether the sources are failing to keep the buffer well above its floor.
func (d *downloader) isBufferLowLocked(now time.Time) bool {
	_, incomplete := d.cache.findFirstMissingLocked()
	return incomplete && d.env.window.isPlaying(now) &&
		(d.cache.measureBufferLocked(now) < d.env.getLowBufferLocked() || d.origin.isInUse(now))
}

// maintainSourcesLocked applies the timeouts of each source, and drops those
// that contribute nothing.
func (d *downloader) maintainSourcesLocked(now time.Time) {
	bufferLow := d.trackBufferLocked(now)
	if d.planner != nil && !d.canDownloadLocked() {
		d.planner.Restart()
	}
	for _, s := range d.sources {
		s.checkTimeoutLocked(now)
		if d.env.exclusions.isBanned(s.account, now) || d.env.title.Tracks()[s.track].Premium && !d.env.credentials.isEntitledLocked(now) {
			s.stopLocked(now)
		}
		if s.state == pairActive {
			s.maintainLocked(bufferLow, now)
		}
		if s.state == pairStandby {
			s.maintainStandbyLocked(now)
		}
	}
}
