package peer

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
)

// When many viewers start a title together, nobody is far enough ahead to serve the
// others, and each would fetch every chunk from the origin as it becomes urgent.
// So one viewer of each neighbourhood, the seeder, fills its whole read-ahead from
// the origin, which gives the others time to buy from it and from each other.
//
// A player that reads ahead in bursts makes announced positions too inexact for an
// election. Such a Peer instead holds a blocked read until a lead time of its own
// before the chunk is urgent, so the viewer with the longest lead fetches it first.

const (
	// playheadPauseTimeout is the time after which a constant playhead means a pause.
	playheadPauseTimeout = 2 * time.Second
	// unsuppliedTimeout is how long after a change of title a Peer waits for its kept uploaders before it seeds.
	unsuppliedTimeout = 3 * time.Second
)

// seederElection decides whether the Peer fetches chunks from the origin before they are urgent.
type seederElection struct {
	env        *environment
	cache      *chunkCache
	uploader   *uploader
	downloader *downloader

	// seeding is true while the Peer fills its read-ahead from the origin.
	seeding bool
	// handedOverAt is when the Peer took over from an earlier one, or zero.
	handedOverAt time.Time
	// hasNearbyUploader is true if the last candidates included a neighbour that can upload the stream.
	hasNearbyUploader bool
}

// electSeederLocked makes the Peer a seeder if candidates show that its
// neighbourhood needs one. It remains one until a peer delivers a chunk, or a seek.
func (e *seederElection) electSeederLocked(candidates []client.Candidate, now time.Time) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(other client.Candidate) bool { return other.Standing == protocol.StandingSuspect })
	self := client.Candidate{Handle: e.env.client.Handle(), Position: e.env.window.cursor.Index, SpareKbps: e.uploader.computeSpareKbpsLocked(now)}
	if !e.env.window.playheadMovedAt.IsZero() {
		e.hasNearbyUploader = e.includesNearbyUploaderLocked(candidates)
	} else if e.downloader.isBufferLowLocked(now) && shouldSeed(self, candidates, e.env.getStreamKbpsLocked(), e.env.window.getNeighbourRadius()) {
		e.seeding = true
	}
}

// electAfterHandOverLocked makes the Peer a seeder if it heads a group of kept pairs: it has downloaders, but no uploader
// delivers. Such a group starts a title together, and neither the tracker nor the spare capacity shows who is first.
func (e *seederElection) electAfterHandOverLocked(now time.Time) {
	if elapsed := now.Sub(e.handedOverAt); elapsed < unsuppliedTimeout || elapsed > pairing.KeptTimeout {
		return
	}
	isUnsupplied := e.env.statistics.PeerBytes == 0 && e.downloader.countRequestsLocked() == 0
	canUpload := len(e.uploader.sinks) > 0 && e.uploader.getUploadRateLocked() >= 1000*int64(e.env.getStreamKbpsLocked())
	if isUnsupplied && canUpload && e.env.window.playheadMovedAt.IsZero() {
		e.seeding = true
	}
}

// includesNearbyUploaderLocked reports whether candidates include a neighbour that can upload the stream.
func (e *seederElection) includesNearbyUploaderLocked(candidates []client.Candidate) bool {
	return slices.ContainsFunc(candidates, func(other client.Candidate) bool {
		return other.Standing != protocol.StandingSuspect && other.SpareKbps >= e.env.getStreamKbpsLocked() &&
			isNeighbour(client.Candidate{Position: e.env.window.cursor.Index}, other, e.env.window.getNeighbourRadius())
	})
}

// shouldSeed reports whether self has a neighbour within radius chunks, and is the
// first, by position and then by account, of those that can upload the stream.
func shouldSeed(self client.Candidate, candidates []client.Candidate, streamKbps, radius uint32) bool {
	hasNeighbour := false
	for _, other := range candidates {
		isNear := isNeighbour(self, other, radius)
		precedes := cmp.Or(cmp.Compare(other.Position, self.Position), bytes.Compare(other.Handle.Account[:], self.Handle.Account[:])) > 0
		if other.SpareKbps >= streamKbps && (other.HoldsNext || isNear && precedes) {
			return false
		}
		hasNeighbour = hasNeighbour || isNear
	}
	return hasNeighbour && self.SpareKbps >= streamKbps
}

func isNeighbour(self, other client.Candidate, radius uint32) bool {
	return max(self.Position, other.Position)-min(self.Position, other.Position) <= radius
}

// shouldSeedChunkLocked reports whether to fetch a chunk from the origin although
// it becomes urgent only after slack.
func (e *seederElection) shouldSeedChunkLocked(id manifest.ChunkID, slack time.Duration) bool {
	isDue := e.seeding || e.hasNearbyUploader && len(e.cache.waiters[id]) > 0 && slack < e.getLeadTimeLocked()
	return isDue && e.uploader.getMaxSinksLocked() > 0 && !e.downloader.isOfferedLocked(id.Index)
}

// isDelayingReadsLocked reports whether a blocked read waits for its lead time. That
// time would never come for a paused player.
func (e *seederElection) isDelayingReadsLocked(now time.Time) bool {
	return e.hasNearbyUploader && now.Sub(e.env.window.playheadMovedAt) < playheadPauseTimeout && e.downloader.canOfferLocked(now)
}

// getLeadTimeLocked returns up to maxCursorLead. Account IDs are uniform, and
// the square spreads out the longest leads, so that one viewer is clearly first.
func (e *seederElection) getLeadTimeLocked() time.Duration {
	account := e.env.client.Account()
	fraction := float64(account[len(account)-1]) / 256
	return time.Duration(fraction * fraction * float64(e.env.getCursorLeadLocked()))
}

// mayHoldNextLocked reports whether candidate is likely to hold the chunks that the Peer lacks.
func (e *seederElection) mayHoldNextLocked(candidate client.Candidate) bool {
	// Any viewer near the same position may be the first to hold a chunk.
	return candidate.HoldsNext || e.hasNearbyUploader && isNeighbour(client.Candidate{Position: e.env.window.cursor.Index}, candidate, e.env.window.getNeighbourRadius())
}
