package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

// brokerPollInterval is the period at which a host looks for added and removed brokers.
const brokerPollInterval = time.Second

// followBrokers keeps one call of sendHeartbeats running for each broker of the configuration, and
// for each that the processes of the host have since found. It returns once ctx and all calls have ended.
func followBrokers(ctx context.Context, cluster *config.Cluster, state *hoststate.Store, sendHeartbeats func(context.Context, config.Node)) {
	var senders sync.WaitGroup
	defer senders.Wait()
	cancelFunctions := map[config.Node]context.CancelFunc{}
	current := router.FollowConfiguration(cluster, config.PoolIdentity)
	for ; ctx.Err() == nil; _ = sleep.For(ctx, brokerPollInterval) {
		// A restore may have moved every broker.
		if current != nil && current.Peek().Restore != cluster.Restore {
			cluster = current.Peek()
		}
		brokers := slices.Clone(cluster.Brokers)
		for _, broker := range state.ReadBrokers() {
			brokers = append(brokers, router.ResolveBroker(cluster, broker))
		}
		for _, broker := range brokers {
			if cancelFunctions[broker] == nil {
				senderContext, cancel := context.WithCancel(ctx)
				cancelFunctions[broker] = cancel
				senders.Go(func() { sendHeartbeats(senderContext, broker) })
			}
		}
		for broker, cancel := range cancelFunctions {
			if !slices.Contains(brokers, broker) {
				cancel()
				delete(cancelFunctions, broker)
			}
		}
	}
}
