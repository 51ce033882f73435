package control

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/settlement"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
)

// maxGatewayAbsence exceeds the time in which gateways connect to a broker that has started.
const maxGatewayAbsence = 10 * time.Second

// followGateways keeps the shards away from this broker while gateways reach only other brokers, until ctx ends.
func (p *memberPoller) followGateways(ctx context.Context) {
	for reachedAt := time.Now(); pacing.WaitForAlignedTime(ctx, settlement.Interval); {
		if now := time.Now(); p.hasGateway(now) {
			reachedAt = now
		} else if now.Sub(reachedAt) > maxGatewayAbsence && p.otherHasGateway.Load() {
			p.node.MarkDegraded("no gateway reaches this broker, although one reaches another")
		}
	}
}
