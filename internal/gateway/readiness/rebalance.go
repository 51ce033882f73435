package readiness

import (
	"context"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/registry"
)

const (
	// RebalanceInterval is the period of Rebalancer.CountMoves.
	RebalanceInterval = time.Second
	// At most movedShare of the viewers move in each interval, which is about the rate at which an audience joins.
	movedShare = 0.003
	// rebalanceTime lets half of the viewers move. It ends the attempt if a balancer sends them back.
	rebalanceTime = 4 * time.Minute
	// balancedRatio is the occupancy of a new host, relative to this one's, that is enough.
	balancedRatio = 0.85
	// minHostViewerCount is the audience below which an imbalance costs nothing.
	minHostViewerCount = 200
)

// Rebalancer fills the hosts that start while this one has viewers. Connections last for
// hours, so the last host of a rolling restart would otherwise stay empty. One goroutine uses it.
type Rebalancer struct {
	FetchState func(ctx context.Context, address string) (State, error)

	// seenAt holds when each host was last listed.
	seenAt    map[registry.Peer]time.Time
	newcomers []newcomer
	// dueCount is the fraction of a viewer that earlier intervals have left.
	dueCount float64
}

type newcomer struct {
	address  string
	deadline time.Time
}

// Audience describes the viewers of a process and of its host.
type Audience struct {
	ViewerCount, HostViewerCount int
	HostOccupancy                float64
}

func (r *Rebalancer) recordPeers(peers []registry.Peer, audience Audience, now time.Time) {
	seenAt := make(map[registry.Peer]time.Time, len(peers))
	for peer, lastSeen := range r.seenAt {
		// The list of a broker that has just started may lack hosts.
		if now.Sub(lastSeen) < rebalanceTime {
			seenAt[peer] = lastSeen
		}
	}
	for _, peer := range peers {
		if _, isKnown := seenAt[peer]; !isKnown && len(r.seenAt) > 0 && audience.HostViewerCount >= minHostViewerCount {
			r.newcomers = append(r.newcomers, newcomer{peer.Address, now.Add(rebalanceTime)})
		}
		seenAt[peer] = now
	}
	r.seenAt, r.newcomers = seenAt, slices.DeleteFunc(r.newcomers, func(n newcomer) bool { return now.After(n.deadline) })
}

// CountMoves returns the number of viewers that the process should disconnect now.
func (r *Rebalancer) CountMoves(ctx context.Context, peers []registry.Peer, audience Audience, shardCount int) int {
	if r.recordPeers(peers, audience, time.Now()); len(r.newcomers) == 0 || audience.ViewerCount == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	target := r.newcomers[0]
	r.newcomers = r.newcomers[1:]
	state, err := r.FetchState(ctx, target.address)
	isServing := err == nil && state.IsReady && state.ServedShardCount == shardCount
	if isServing && state.Occupancy >= balancedRatio*audience.HostOccupancy {
		return 0
	}
	if r.newcomers = append(r.newcomers, target); !isServing {
		return 0
	}
	// Within rebalanceTime, about as many viewers move as the new hosts should get.
	newHostShare := float64(len(r.newcomers)) / float64(max(len(peers), 1))
	r.dueCount += movedShare * min(2*newHostShare, 1) * float64(audience.ViewerCount)
	count := int(r.dueCount)
	r.dueCount -= float64(count)
	return count
}
