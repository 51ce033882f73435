package peer

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
)

// When a crowd starts a title together, nobody is far enough ahead to serve the
// others, and each would fetch every chunk from the origin as it becomes urgent.
// So one viewer of each neighbourhood, the seeder, fills its whole read-ahead from
// the origin, which gives the others time to buy from it and from each other.
//
// A player that reads ahead in bursts makes announced positions too inexact for an
// election. Such a Peer instead holds a blocked read until a lead time of its own
// before the chunk is urgent, so the viewer with the longest lead fetches it first.

// maxPlayheadStandstill is the time after which a constant playhead means a pause.
const maxPlayheadStandstill = 2 * time.Second

// electSeederLocked makes the Peer a seeder if candidates show that its
// neighbourhood needs one. It remains one until a peer delivers a chunk, or a seek.
func (p *Peer) electSeederLocked(candidates []client.Candidate, now time.Time) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(other client.Candidate) bool { return other.Standing == protocol.StandingSuspect })
	self := client.Candidate{Handle: p.client.Handle(), Position: p.window.cursor.Index, SpareKbps: p.computeSpareKbpsLocked(now)}
	if !p.window.playheadMovedAt.IsZero() {
		p.discovery.inCrowd = p.hasCrowdLocked(candidates)
	} else if p.isBufferLowLocked(now) && shouldSeed(self, candidates, p.getStreamKbpsLocked(), p.window.length) {
		p.discovery.seeding = true
	}
}

func (p *Peer) getStreamKbpsLocked() uint32 {
	track := p.getTrackLocked()
	return uint32(track.ByteCount * 8 / max(track.Duration.Milliseconds(), 1))
}

// hasCrowdLocked reports whether candidates include a neighbour that can upload the stream.
func (p *Peer) hasCrowdLocked(candidates []client.Candidate) bool {
	return slices.ContainsFunc(candidates, func(other client.Candidate) bool {
		return other.Standing != protocol.StandingSuspect && other.SpareKbps >= p.getStreamKbpsLocked() &&
			isNeighbour(client.Candidate{Position: p.window.cursor.Index}, other, p.window.length)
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
func (p *Peer) shouldSeedChunkLocked(id manifest.ChunkID, slack time.Duration) bool {
	isDue := p.discovery.seeding || p.discovery.inCrowd && len(p.waiters[id]) > 0 && slack < p.getLeadTimeLocked()
	return isDue && p.getMaxSinksLocked() > 0 && !p.isOfferedLocked(id.Index)
}

// isHoldingReadsLocked reports whether a blocked read waits for its lead time. That
// time would never come for a paused player.
func (p *Peer) isHoldingReadsLocked(now time.Time) bool {
	return p.discovery.inCrowd && now.Sub(p.window.playheadMovedAt) < maxPlayheadStandstill && p.canOfferLocked(now)
}

// getLeadTimeLocked returns up to half the read-ahead. Account IDs are uniform, and
// the square spreads out the longest leads, so that one viewer is clearly first.
func (p *Peer) getLeadTimeLocked() time.Duration {
	account := p.client.Account()
	fraction := float64(account[len(account)-1]) / 256
	return time.Duration(fraction * fraction * float64(p.getReadAheadLocked()/2))
}

// isOfferedLocked reports whether a source holds the chunk at index, or has yet to
// say what it holds.
func (p *Peer) isOfferedLocked(index uint32) bool {
	return slices.ContainsFunc(p.sources, func(s *source) bool {
		return s.state != pairDraining && s.plan.HasSlot() && (s.have.Bitmap == nil || s.have.Contains(index))
	})
}
