package peer

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// Alternate audio has no pairs, subscription or window of its own. A viewer
// that holds the video of a play time usually holds its audio too, so a read that
// is not yet due asks the video's sources in turn, and then the origin.

// audioAnswerTime is the least time that a source gets for audio which nobody has read yet.
const audioAnswerTime = 3 * time.Second

// requestAudioLocked asks a source for id if it is alternate audio, and reports
// whether a blocked read of id has a reason to wait.
func (s *scheduler) requestAudioLocked(id manifest.ChunkID, now time.Time) bool {
	if !s.env.window.started || !s.env.isSharedAudio(id.Track) || s.origin.fetches[id] != nil {
		return false
	}
	cursor, chunk := s.env.title.PeekChunk(s.env.window.cursor), s.env.title.PeekChunk(id)
	if cursor == nil {
		return false
	}
	// The cursor stays while the player is blocked on this read, so it cannot make the read due.
	playhead := cursor.Start
	if s.env.window.hasPlayhead(now) {
		playhead = s.env.window.estimateBlockedPlayhead(chunk.Start, now)
	}
	slack, grace := s.computeSlack(chunk, playhead)
	if !s.env.window.hasPlayhead(now) {
		slack = min(slack, grace-now.Sub(s.cache.blockedSince[id]))
	}
	if s.downloader.isRequestedLocked(id) {
		return slack > -grace
	}
	mayHold := func(candidate *source) bool { return candidate.mayHoldAudio(id) }
	if slack < 0 || !slices.ContainsFunc(s.downloader.sources, mayHold) {
		return false
	}
	if timeout := slack + grace/2; !s.downloader.requestChunkLocked(chunk, timeout, now, mayHold) && !s.env.window.hasPlayhead(now) {
		s.downloader.requestBeyondPipelineLocked(chunk, timeout, now, mayHold)
	}
	return true
}

func (s *source) mayHoldAudio(id manifest.ChunkID) bool {
	return s.state == pairActive && s.notHeldIndex != s.encodeIndex(id)
}

// prefetchAudio follows the read of a chunk. A player without a playhead, or with a buffer below the floor, makes
// every read of alternate audio urgent. So each such read asks a source for one later chunk, the first missing one
// that leaves it audioAnswerTime to answer. A source that lacks the track thus refuses once for each read.
func (p *Peer) prefetchAudio(read *manifest.Chunk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, cursor := time.Now(), p.title.PeekChunk(p.window.cursor)
	if p.closed || !p.window.started || cursor == nil || !p.isSharedAudio(read.ID.Track) {
		return
	}
	playhead := p.window.estimatePlayhead(cursor.Start, now)
	if slack, _ := p.scheduler.computeSlack(read, playhead); slack >= 0 && p.window.hasPlayhead(now) {
		return
	}
	for id := read.ID; ; {
		id.Index++
		chunk := p.title.PeekChunk(id)
		if chunk == nil || chunk.Start >= min(read.Start, cursor.Start)+p.getMinReadAhead() {
			return
		}
		slack, _ := p.scheduler.computeSlack(chunk, playhead)
		if slack < audioAnswerTime || p.cache.contains(id) || p.origin.fetches[id] != nil || p.downloader.isRequestedLocked(id) {
			continue
		}
		mayHold := func(candidate *source) bool { return candidate.mayHoldAudio(id) }
		if !p.downloader.requestChunkLocked(chunk, slack, now, mayHold) {
			p.downloader.requestBeyondPipelineLocked(chunk, slack, now, mayHold)
		}
		return
	}
}

// isPrefetchedAudioLocked reports whether the cached chunk id is unread alternate audio within the least read-ahead of
// the cursor. That includes audio before the cursor, because a player may read its audio later than its video.
func (c *chunkCache) isPrefetchedAudioLocked(id manifest.ChunkID) bool {
	if !c.env.window.started || !c.find(id).unread || !c.env.isSharedAudio(id.Track) {
		return false
	}
	cursor, chunk := c.env.title.PeekChunk(c.env.window.cursor), c.env.title.PeekChunk(id)
	return cursor != nil && chunk != nil && (chunk.Start-cursor.Start).Abs() < c.env.getMinReadAhead()
}

// requestBeyondPipelineLocked asks a source that satisfies holds for chunk, although its requests for
// video would take longer than timeout. An uploader serves the earliest deadline first, or answers Busy.
func (d *downloader) requestBeyondPipelineLocked(chunk *manifest.Chunk, timeout time.Duration, now time.Time, holds func(*source) bool) {
	for _, source := range d.sources {
		if holds(source) && source.tradedCount > 0 && source.canAddRequestLocked(chunk.Size, now) && d.canSpendLocked(source.price) {
			source.requestLocked(chunk, timeout, now)
			return
		}
	}
}
