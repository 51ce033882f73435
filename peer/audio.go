package peer

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// Alternate audio has no pairs, subscription or read-ahead of its own. A viewer
// that holds the video of a play time usually holds its audio too, so a read that
// is not yet due asks the video's sources in turn, and then the origin.

// isSharedAudio reports whether track may travel on the pairs of another track.
// A premium track may not, since such a pair may have shown no entitlement.
func (p *Peer) isSharedAudio(track uint16) bool {
	tracks := p.title.Tracks()
	return int(track) < len(tracks) && tracks[track].Kind == manifest.Audio && !tracks[track].Premium && !p.isMainTrack(track)
}

// requestAudioLocked asks a source for id if it is alternate audio, and reports
// whether a blocked read of id has a reason to wait.
func (p *Peer) requestAudioLocked(id manifest.ChunkID, now time.Time) bool {
	if !p.window.started || !p.isSharedAudio(id.Track) || p.origin.fetches[id] != nil {
		return false
	}
	cursor, chunk := p.title.PeekChunk(p.window.cursor), p.title.PeekChunk(id)
	if cursor == nil {
		return false
	}
	slack, grace := p.computeSlack(chunk, p.window.estimatePlayhead(cursor.Start, now))
	if p.isRequestedLocked(id) {
		return slack > -grace
	}
	mayHold := func(s *source) bool { return s.state == pairActive && s.notHeldIndex != s.encodeIndex(id) }
	if slack < 0 || !slices.ContainsFunc(p.sources, mayHold) {
		return false
	}
	p.requestChunkLocked(chunk, slack+grace/2, now, mayHold)
	return true
}
