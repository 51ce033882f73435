package peer

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
)

// When a crowd starts a title together, nobody is far enough ahead to serve the
// others, and each would fetch every chunk from the origin as it becomes urgent.
// So one viewer of each neighbourhood, the seeder, fills its whole read-ahead from
// the origin, which gives the others time to buy from it and from each other.

// electSeederLocked makes the Peer a seeder if candidates show that its
// neighbourhood needs one. It remains one until a peer delivers a chunk, or a seek.
func (p *Peer) electSeederLocked(candidates []client.Candidate, now time.Time) {
	track := p.getTrackLocked()
	streamKbps := uint32(track.ByteCount * 8 / max(track.Duration.Milliseconds(), 1))
	self := client.Candidate{Handle: p.client.Handle(), Position: p.window.cursor.Index, SpareKbps: p.computeSpareKbpsLocked(now)}
	if p.isBufferLowLocked(now) && shouldSeed(self, candidates, streamKbps, p.window.length) {
		p.discovery.seeding = true
	}
}

// shouldSeed reports whether self has a neighbour within radius chunks, and is the
// first, by position and then by account, of those that can upload the stream.
func shouldSeed(self client.Candidate, candidates []client.Candidate, streamKbps, radius uint32) bool {
	hasNeighbour := false
	for _, other := range candidates {
		isNeighbour := max(self.Position, other.Position)-min(self.Position, other.Position) <= radius
		precedes := cmp.Or(cmp.Compare(other.Position, self.Position), bytes.Compare(other.Handle.Account[:], self.Handle.Account[:])) > 0
		if other.SpareKbps >= streamKbps && (other.HoldsNext || isNeighbour && precedes) {
			return false
		}
		hasNeighbour = hasNeighbour || isNeighbour
	}
	return hasNeighbour && self.SpareKbps >= streamKbps
}

// shouldSeedChunkLocked reports whether to fetch the chunk at index from the origin
// before it is urgent.
func (p *Peer) shouldSeedChunkLocked(index uint32) bool {
	return p.discovery.seeding && p.getMaxSinksLocked() > 0 && !p.isOfferedLocked(index)
}

// isOfferedLocked reports whether a source holds the chunk at index, or has yet to
// say what it holds.
func (p *Peer) isOfferedLocked(index uint32) bool {
	return slices.ContainsFunc(p.sources, func(s *source) bool {
		return s.state != pairDraining && (s.have.Bitmap == nil || s.have.Contains(index))
	})
}
