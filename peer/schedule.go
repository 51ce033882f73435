package peer

import (
	"time"

	"github.com/novellastream/chunkpay/manifest"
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
	readAheadEnd := s.getReadAheadEndLocked(first, playhead)
	if len(s.cache.waiters[s.env.window.cursor]) > 0 {
		playhead = s.env.window.estimateBlockedPlayhead(first.Start, now)
	}
	for id := s.env.window.cursor; s.env.window.contains(id); id.Index++ {
		chunk := s.origin.peekChunkLocked(id, now)
		if chunk == nil || chunk.Start >= readAheadEnd {
			return
		}
		if s.cache.contains(id) || s.origin.fetches[id] != nil {
			continue
		}
		slack, grace := s.computeSlack(chunk, playhead)
		switch requested := s.downloader.isRequestedLocked(id); {
		case requested && slack > -grace:
		case slack >= 0:
			holds := func(candidate *source) bool { return candidate.have.Contains(id.Index) }
			if !s.downloader.requestChunkLocked(chunk, slack+grace/2, now, holds) && s.election.shouldSeedChunkLocked(id, slack) && s.origin.canPrefetch(now) {
				s.origin.startFetchLocked(id)
			}
		case len(s.cache.waiters[id]) > 0 || s.origin.canPrefetch(now):
			s.origin.startFetchLocked(id)
		}
	}
}

// computeSlack returns the time until chunk is urgent, and how long after that a
// request for it may still be answered. The origin may need a long segment's whole
// play time to deliver it, and fetching a chunk twice costs more than the grace.
func (s *scheduler) computeSlack(chunk *manifest.Chunk, playhead time.Duration) (slack, grace time.Duration) {
	return chunk.Start - playhead - max(s.env.policy.UrgentWindow, chunk.Duration), s.env.policy.UrgentWindow / 3
}

// getReadAheadEndLocked returns the play time at which the read-ahead ends. It stays ahead
// of a player that itself reads further than Settings.ReadAhead.
func (s *scheduler) getReadAheadEndLocked(cursor *manifest.Chunk, playhead time.Duration) time.Duration {
	return max(playhead+s.env.getReadAheadLocked(), cursor.Start+cursor.Duration+s.env.getReadAheadLocked()/2)
}

// isExpectedFromPeerLocked reports whether a blocked read of id has a reason to
// wait. Only the read at the cursor waits for a request to be made, because the
// deadlines of other chunks do not advance while the cursor stays.
func (s *scheduler) isExpectedFromPeerLocked(id manifest.ChunkID, now time.Time) bool {
	if !s.env.window.contains(id) {
		return false
	}
	return s.downloader.isRequestedLocked(id) ||
		id == s.env.window.cursor && (s.downloader.isOfferedLocked(id.Index) || s.downloader.isSearchingLocked(now) || s.election.isDelayingReadsLocked(now))
}
