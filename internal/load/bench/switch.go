package bench

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
)

// SwitchTitle does what a page does with its peer.Connection: it closes one peer.Peer, and
// starts the next once it has the new title's manifest, a round trip later.
func (v *viewer) SwitchTitle(ctx context.Context, title int32) (waitRedeemed func() error) {
	v.post(func(now time.Time) {
		v.endTitle(now)
		switchCount := v.switchCount
		v.loop.runAfter(v.driver.options.ViewerRoundTrip, func(now time.Time) {
			if !v.isStopped && v.switchCount == switchCount {
				v.startTitle(v.driver.FormatSwarm(title), now)
			}
		})
	})
	return func() error {
		v.loop.call(func(time.Time) {}) // The end of the title precedes this event.
		return v.client.Flush(ctx)
	}
}

// endTitle is peer.Peer.Close on a shared connection: no pair and no chain outlives it.
// The slots remain, since the workload gives the viewer as many pairs in the next title.
func (v *viewer) endTitle(now time.Time) {
	v.announce(now)
	v.leaveSwarm(false, now)
	_ = v.client.Announce(client.Announce{}) // An empty title is valid.
	v.client.EndPairs()
	v.switchCount++
	v.position, v.positionAt, v.initialHeldCount = 0, now, 0
}

// startTitle is peer.New and its first read. Only the client remembers the earlier title.
func (v *viewer) startTitle(swarmName string, now time.Time) {
	v.swarm, v.swarmName = v.loop.getSwarm(swarmName), swarmName
	v.planner, v.ticket, v.unreachable = pairing.NewPlanner(v, v.client), nil, nil
	v.addToUploaders()
	v.announce(now)
	v.updatePairs(now)
}
