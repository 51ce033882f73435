package fleet

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

func TestProcessCountFollowsCoresAndTheOpenFileLimit(t *testing.T) {
	for _, testCase := range []struct{ coreCount, connectionLimit, expected int }{
		{8, 100_000, 8}, {2, 19_744, 9}, {1, 100_000, 1}, {2, 768, 10}, {512, 768, acceptors.MaxProcessCount},
	} {
		if count := computeProcessCount(testCase.coreCount, testCase.connectionLimit); count != testCase.expected {
			t.Errorf("computeProcessCount(%d, %d) = %d, expected %d", testCase.coreCount, testCase.connectionLimit, count, testCase.expected)
		}
	}
}

func TestHeartbeatsFollowAddedAndRemovedBrokers(t *testing.T) {
	cluster := config.NewCluster()
	cluster.Directory, cluster.Brokers = t.TempDir(), []config.Node{{ID: 1, Address: "first:1"}}
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		senderCounts := map[string]int{}
		addSenders := func(broker config.Node, count int) {
			mutex.Lock()
			defer mutex.Unlock()
			senderCounts[broker.Address] += count
		}
		go followBrokers(t.Context(), cluster, hoststate.Open(cluster, config.PoolIdentity), func(ctx context.Context, broker config.Node) {
			addSenders(broker, 1)
			<-ctx.Done()
			addSenders(broker, -1)
		})
		workerState := hoststate.Open(cluster, config.PoolIdentity)
		for _, step := range []struct {
			brokers  []wire.BrokerAddress
			expected string
		}{
			{[]wire.BrokerAddress{{ID: 1, Address: "first:1"}, {ID: 2, Address: "second:1"}}, "map[first:1:1 second:1:1]"},
			{[]wire.BrokerAddress{{ID: 3, Address: "third:1"}}, "map[first:1:1 second:1:0 third:1:1]"},
		} {
			testutil.RequireNoError(t, workerState.StoreBrokers(step.brokers))
			time.Sleep(2 * brokerPollInterval)
			mutex.Lock()
			actual := fmt.Sprint(senderCounts)
			mutex.Unlock()
			testutil.RequireEqual(t, "senders", actual, step.expected)
		}
	})
}
