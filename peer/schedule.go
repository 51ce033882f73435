package peer

import (
	"cmp"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// scheduleLocked assigns the missing chunks of the window, earliest first: an
// urgent one to the origin, and a later one to the source that is expected to
// deliver it soonest.
func (p *Peer) scheduleLocked(now time.Time) {
	if p.closed {
		return
	}
	for id := range p.waiters {
		if !p.isExpectedFromPeerLocked(id, now) && !p.requestAudioLocked(id, now) {
			p.fetchFromOriginLocked(id)
		}
	}
	if !p.window.started {
		return
	}
	first := p.peekChunkLocked(p.window.cursor, now)
	if first == nil {
		return
	}
	playhead := p.window.estimatePlayhead(first.Start, now)
	horizon := p.getHorizonLocked(first, playhead)
	for id := p.window.cursor; p.window.contains(id); id.Index++ {
		chunk := p.peekChunkLocked(id, now)
		if chunk == nil || chunk.Start >= horizon {
			return
		}
		if p.cache.contains(id) || p.origin.fetches[id] != nil {
			continue
		}
		slack, grace := p.computeSlack(chunk, playhead)
		switch requested := p.isRequestedLocked(id); {
		case requested && slack > -grace:
		case slack >= 0:
			holds := func(s *source) bool { return s.have.Contains(id.Index) }
			if !p.requestChunkLocked(chunk, slack+grace/2, now, holds) && p.shouldSeedChunkLocked(id, slack) && p.origin.canPrefetch(now) {
				p.fetchFromOriginLocked(id)
			}
		case len(p.waiters[id]) > 0 || p.origin.canPrefetch(now):
			p.fetchFromOriginLocked(id)
		}
	}
}

// computeSlack returns the time until chunk is urgent, and how long after that a
// request for it may still be answered. The origin may need a long segment's whole
// play time to deliver it, and fetching a chunk twice costs more than the grace.
func (p *Peer) computeSlack(chunk *manifest.Chunk, playhead time.Duration) (slack, grace time.Duration) {
	return chunk.Start - playhead - max(p.policy.UrgentWindow, chunk.Duration), p.policy.UrgentWindow / 3
}

func (p *Peer) getReadAheadLocked() time.Duration {
	return max(cmp.Or(p.settings.ReadAhead, DefaultReadAhead), p.policy.UrgentWindow)
}

// getHorizonLocked returns the play time at which the read-ahead ends. It stays ahead
// of a player that itself reads further than Settings.ReadAhead.
func (p *Peer) getHorizonLocked(cursor *manifest.Chunk, playhead time.Duration) time.Duration {
	return max(playhead+p.getReadAheadLocked(), cursor.Start+cursor.Duration+p.getReadAheadLocked()/2)
}

func (p *Peer) isRequestedLocked(id manifest.ChunkID) bool {
	for _, source := range p.sources {
		if source.findRequest(source.encodeIndex(id)) >= 0 {
			return true
		}
	}
	return false
}

// isExpectedFromPeerLocked reports whether a blocked read of id has a reason to
// wait. Only the read at the cursor waits for a request to be made, because the
// deadlines of other chunks do not advance while the cursor stays.
func (p *Peer) isExpectedFromPeerLocked(id manifest.ChunkID, now time.Time) bool {
	if !p.window.contains(id) {
		return false
	}
	return p.isRequestedLocked(id) ||
		id == p.window.cursor && (p.isOfferedLocked(id.Index) || p.isSearchingLocked(now) || p.isHoldingReadsLocked(now))
}

// requestChunkLocked asks the fastest of the sources that satisfy holds for chunk,
// and reports whether one is expected to deliver it within timeout.
func (p *Peer) requestChunkLocked(chunk *manifest.Chunk, timeout time.Duration, now time.Time, holds func(*source) bool) bool {
	var best *source
	var bestDelay time.Duration
	for _, source := range p.sources {
		if !holds(source) || !source.canRequestLocked(chunk.Size, now) {
			continue
		}
		delay := source.estimateDelay()
		if delay >= timeout {
			continue
		}
		// A spare source gets a chunk periodically, which keeps the pair open. That
		// is cheaper than a new pair when the source is needed.
		if len(source.requests) == 0 && now.Sub(source.deliveredAt) > p.policy.IdleTimeout/2 {
			delay = 0
		}
		if best == nil || delay < bestDelay {
			best, bestDelay = source, delay
		}
	}
	if best == nil || !p.canSpendLocked(best.price) {
		return false
	}
	best.requestLocked(chunk, timeout, now)
	return true
}

// canSpendLocked reports whether the spending limit allows one more token of
// the given price, in addition to one for each outstanding request.
func (p *Peer) canSpendLocked(price uint32) bool {
	if p.settings.SpendingLimit == 0 {
		return true
	}
	total := uint64(p.usage.readStats().CreditPaid) + uint64(price)
	for _, source := range p.sources {
		total += uint64(len(source.requests)) * uint64(source.price)
	}
	return total <= p.settings.SpendingLimit
}

// findFirstMissingLocked returns the first chunk of the window that is not cached.
func (p *Peer) findFirstMissingLocked() (id manifest.ChunkID, found bool) {
	for id = p.window.cursor; p.window.contains(id); id.Index++ {
		if !p.cache.contains(id) {
			return id, true
		}
	}
	return id, false
}

// measureBufferLocked returns the play time from the playhead to the end of the
// consecutive cached chunks.
func (p *Peer) measureBufferLocked(now time.Time) time.Duration {
	missing, _ := p.findFirstMissingLocked()
	buffered := time.Duration(missing.Index-p.window.cursor.Index) * p.window.chunkDuration
	if first := p.title.PeekChunk(p.window.cursor); first != nil && p.window.started {
		buffered += first.Start - p.window.estimatePlayhead(first.Start, now)
	}
	return buffered
}

// isBufferLowLocked reports whether the sources are failing to keep the first
// half of the peer-fed part of the window filled.
func (p *Peer) isBufferLowLocked(now time.Time) bool {
	_, incomplete := p.findFirstMissingLocked()
	return incomplete && p.window.isPlaying(now) &&
		(p.measureBufferLocked(now) < (p.policy.UrgentWindow+p.getReadAheadLocked())/2 || p.origin.isInUse(now))
}
