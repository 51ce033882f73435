package trackerload_test

import (
	"math"
	"math/rand/v2"

	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	titleChunkCount = 10_800
	regionCount     = 20
	// These networks are hard to split. The viewers of the first two can find no uploader in their own network.
	downloadOnlyNetwork, symmetricNetwork, confinedNetwork = 1, 2, 3
	// firstSmallNetwork and the smallNetworkCount after it have Zipf's distribution.
	firstSmallNetwork, smallNetworkCount = 100, 2000
)

// networkShares are those of the networks 1 to 7. The small networks have the rest.
var networkShares = []float64{0.08, 0.06, 0.02, 0.27, 0.2, 0.12, 0.05}

func drawNetwork(random *rand.Rand) uint32 {
	remainder := random.Float64()
	for index, share := range networkShares {
		if remainder -= share; remainder < 0 {
			return uint32(index + 1)
		}
	}
	return firstSmallNetwork - 1 + uint32(math.Pow(smallNetworkCount, random.Float64()))
}

// drawViewer returns a browser at position, one of audienceSize. A third of them share their address with another.
func drawViewer(random *rand.Rand, position uint32, audienceSize int) trackerclient.Membership {
	network := drawNetwork(random)
	// The address and the region depend only on the network and the household.
	household := rand.New(rand.NewPCG(uint64(network), random.Uint64N(uint64(audienceSize/2))))
	m := trackerclient.Membership{
		Locality: protocol.Locality{
			Labels: protocol.LocalityLabels{Address: household.Uint32() | 1, Network: network, Region: 1 + household.Uint32N(regionCount)},
		},
		Announce: protocol.Announce{
			Title: title, Position: position, ChunksPerMinute: 240, HeldBehind: min(position, 1024), HeldAhead: 40, Transports: 1,
			Reachability: protocol.Reachability{NAT: protocol.NATEndpointIndependent, HasIPv4: true, HasIPv6: random.IntN(2) == 0},
		},
	}
	if random.IntN(100) < 10 {
		m.Announce.Reachability.NAT = protocol.NATSymmetric
	}
	if random.IntN(100) < 65 {
		m.Announce.SpareKbps = 1000 + random.Uint32N(20_000)
	}
	switch network {
	case downloadOnlyNetwork:
		m.Locality.Policy, m.Unlisted = protocol.PolicyDownloadOnly, true
	case symmetricNetwork:
		m.Announce.Reachability = protocol.Reachability{NAT: protocol.NATSymmetric, HasIPv4: true}
	case confinedNetwork:
		m.Locality.Policy = protocol.PolicyRequire
	}
	return m
}

// selectOffered returns the candidates that a viewer makes offers to.
func selectOffered(peers *protocol.Peers) []protocol.Candidate {
	offeredCount := 0
	for offeredCount < min(offersPerJoin, len(peers.Candidates)) && peers.Candidates[offeredCount].HoldsNext {
		offeredCount++
	}
	return peers.Candidates[:offeredCount]
}

// isOpen is true for 30% of the viewers whose NAT is not symmetric. They do not know it.
func isOpen(peer protocol.PeerID) bool { return deriveAccount(peer)[15] < 77 }

// canConnect reports whether ICE succeeds between v and candidate.
func canConnect(v *viewer, candidate protocol.Candidate) bool {
	revealFilter := func(peer protocol.PeerID, r protocol.Reachability) protocol.Reachability {
		if r.NAT == protocol.NATEndpointIndependent && isOpen(peer) {
			r.NAT = protocol.NATOpen
		}
		return r
	}
	return protocol.PredictConnectivityAt(
		revealFilter(v.peer, v.Announce.Reachability), revealFilter(candidate.Peer, candidate.Reachability), candidate.Proximity,
	) == protocol.ConnectivityLikely
}

// listOutcomes returns what v reports of its offers.
func listOutcomes(v *viewer, offered []protocol.Candidate) []protocol.Outcome {
	outcomes := make([]protocol.Outcome, len(offered))
	for index, candidate := range offered {
		outcomes[index] = protocol.Outcome{Uploader: candidate.Handle.Account, Result: protocol.PairUnused}
		if canConnect(v, candidate) {
			outcomes[index].Result = protocol.PairServed
		}
	}
	return outcomes
}
