package peer

import (
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

const (
	// A read that becomes urgent later than distantSlack waits for up to replacementTimeout after the
	// last chunk from a peer.
	distantSlack       = 5 * time.Second
	replacementTimeout = 10 * time.Second
)

// scheduler chooses between the origin and the sources for each missing chunk.
type scheduler struct {
	env        *environment
	cache      *chunkCache
	origin     *originFetcher
	downloader *downloader
	election   *seederElection
}

// scheduleLocked assigns the missing chunks of the window, earliest first: an
// urgent one to the origin, and a later one to the source that is expected to
// deliver it soonest.
func (s *scheduler) scheduleLocked(now time.Time) {
	if s.env.closed {
		return
	}
	for id := range s.cache.waiters {
		if !s.isExpectedFromPeerLocked(id, now) && !s.requestAudioLocked(id, now) {
			s.origin.startFetchLocked(id)
		}
	}
	if !s.env.window.started {
		return
	}
	first := s.origin.peekChunkLocked(s.env.window.cursor, now)
	if first == nil {
		return
	}
	playhead := s.env.window.estimatePlayhead(first.Start, now)
	readAheadEnd := s.env.getReadAheadEndLocked(first, playhead)
	if len(s.cache.waiters[s.env.window.cursor]) > 0 {
		playhead = s.env.window.estimateBlockedPlayhead(first.Start, now)
	}
	canRequest := s.canRequestLocked(now)
	for id := s.env.window.cursor; s.env.window.contains(id); id.Index++ {
		if s.cache.contains(id) || s.origin.fetches[id] != nil {
			continue
		}
		chunk := s.origin.peekChunkLocked(id, now)
		if chunk == nil || chunk.Start >= readAheadEnd {
			return
		}
		slack, grace := s.computeSlack(chunk, playhead)
		if slack < 0 && s.isPlayerIdleLocked(now) {
			// Nobody loads this chunk until the player asks for it, so a source may use that time.
			slack = chunk.Start - first.Start - now.Sub(s.env.window.readAt) - grace/2
		}
		switch requested := s.downloader.isRequestedLocked(id); {
		case requested && slack > -grace:
		case slack >= 0:
			holds := func(candidate *source) bool { return candidate.have.Contains(id.Index) }
			if canRequest && s.downloader.requestChunkLocked(chunk, slack+grace/2, now, holds) {
				canRequest = s.canRequestLocked(now)
			} else if s.election.shouldSeedChunkLocked(id, slack) && s.origin.canPrefetch(now) {
				s.origin.startFetchLocked(id)
			} else if !canRequest && !s.election.seeding {
				return
			}
		case len(s.cache.waiters[id]) > 0 || s.origin.canPrefetch(now):
			s.origin.startFetchLocked(id)
		}
	}
}

// canRequestLocked reports whether a source may be asked for another chunk. Each busy source takes a share of the
// downlink, so only one chunk comes from peers while the origin refills a buffer that is far below its floor.
func (s *scheduler) canRequestLocked(now time.Time) bool {
	if !s.downloader.canRequestLocked(now) {
		return false
	}
	return len(s.origin.fetches) == 0 || s.downloader.countRequestsLocked() == 0 ||
		s.cache.measureBufferLocked(now) >= s.env.policy.UrgentWindow/2
}

// isPlayerIdleLocked reports whether a player that loads from the origin itself has all the buffer that it asks for.
// That may be less than the buffer floor.
func (s *scheduler) isPlayerIdleLocked(now time.Time) bool {
	return s.origin.isExternal && len(s.cache.waiters) == 0 && len(s.origin.fetches) == 0 &&
		now.Sub(s.origin.addedAt) > tickInterval && now.Sub(s.env.window.readAt) > tickInterval
}

// computeSlack returns the time until chunk is urgent, and how long after that a
// request for it may still be answered. The origin may need a long segment's whole
// play time to deliver it, and fetching a chunk twice costs more than the grace.
func (s *scheduler) computeSlack(chunk *manifest.Chunk, playhead time.Duration) (slack, grace time.Duration) {
	floor := s.env.policy.UrgentWindow
	return chunk.Start - playhead - max(floor, chunk.Duration), min(floor/3, maxGrace)
}

// isExpectedFromPeerLocked reports whether a blocked read of id has a reason to
// wait. Only the read at the cursor waits for a request to be made, because the
// deadlines of other chunks do not advance while the cursor stays.
func (s *scheduler) isExpectedFromPeerLocked(id manifest.ChunkID, now time.Time) bool {
	if !s.env.window.contains(id) {
		return false
	}
	if s.downloader.isRequestedLocked(id) {
		return true
	}
	return id == s.env.window.cursor && (s.downloader.isOfferedLocked(id.Index) || s.downloader.isSearchingLocked(now) ||
		s.election.isDelayingReadsLocked(now) || s.isBetweenUploadersLocked(id, now))
}

// isBetweenUploadersLocked reports whether id is distant and peers have delivered recently. A player with a long
// buffer would otherwise load minutes of the title from the origin while one uploader is being replaced by another.
func (s *scheduler) isBetweenUploadersLocked(id manifest.ChunkID, now time.Time) bool {
	chunk := s.env.title.PeekChunk(id)
	if chunk == nil || now.Sub(s.downloader.deliveredAt) > replacementTimeout {
		return false
	}
	slack, _ := s.computeSlack(chunk, s.env.window.estimateBlockedPlayhead(chunk.Start, now))
	return slack > distantSlack && s.downloader.canDownloadLocked()
}
