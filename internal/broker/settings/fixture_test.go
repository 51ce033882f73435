package settings

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func createCluster(t *testing.T, shardCount uint16) *config.Cluster {
	cluster := config.NewCluster()
	cluster.ShardCount, cluster.ReplicaCount, cluster.Origin.Address = shardCount, 1, "127.0.0.1:1"
	cluster.Brokers = []config.Node{{ID: 1, Address: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}}
	cluster.Gateways = []config.Node{{ID: 1, Address: "127.0.0.1:4", AdminAddress: "127.0.0.1:5"}}
	testutil.RequireNoError(t, authority.CreateCluster(cluster, t.TempDir()))
	return cluster
}

// shardedFixture has real shards without replication. The broker at each index leads the shard with that ID, and hosts no other.
type shardedFixture struct {
	t       *testing.T
	cluster *config.Cluster
	shards  []*shardstate.Shard
	brokers []*Store

	mutex sync.Mutex
	// isReachable reports whether a request of broker arrives at shard.
	isReachable func(broker, shard uint16, operation op.Operation) bool
}

func newShardedFixture(t *testing.T, cluster *config.Cluster, version uint16) *shardedFixture {
	f := &shardedFixture{t: t, cluster: cluster, brokers: make([]*Store, cluster.ShardCount)}
	f.healNetwork()
	for id := range cluster.ShardCount {
		f.shards = append(f.shards, shardstate.New(id, cluster.ShardCount))
		f.shards[id].SetServing(true)
		f.applyOperation(id, &op.Upgrade{Version: version})
		f.restartBroker(id)
	}
	f.refreshAll()
	return f
}

func (f *shardedFixture) applyOperation(shard uint16, operation op.Operation) ledger.Result {
	batch, results := ledger.NewBatch(f.cluster.ShardCount), new(ledger.Results)
	batch.Append(operation)
	if err := f.shards[shard].Ledger.Apply(batch.Finish(time.Now(), ledger.DefaultTariff()), results); err != nil {
		panic(err)
	}
	return results.Operations[0]
}

func (f *shardedFixture) restartBroker(id uint16) {
	var hosted []*shardstate.Shard
	for shard := range f.cluster.ShardCount {
		hosted = append(hosted, shardstate.New(shard, f.cluster.ShardCount))
	}
	hosted[id] = f.shards[id]
	clock := clusterclock.New(nil)
	clock.RecordOffsets(nil, 1, 1)
	f.brokers[id] = testutil.Must(NewStore(Options{
		Cluster: f.cluster, BrokerID: id, Logger: slog.New(slog.DiscardHandler), Clock: clock, Shards: hosted,
		Router: fixtureRouter{f, id}, OnChange: func() {}, GetOrder: getNoOrder,
	}))
}

func getNoOrder() auth.RolloutOrder { return auth.RolloutOrder{} }

func acceptChange(context.Context, *admin.Settings, *admin.Settings) *protocol.Error { return nil }

type fixtureRouter struct {
	fixture *shardedFixture
	broker  uint16
}

func (r fixtureRouter) Call(_ context.Context, shard uint16, _ payword.AccountID, request, reply protocol.Message) *protocol.Error {
	f, operation := r.fixture, request.(*op.Request).Operation
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isReachable(r.broker, shard, operation) {
		return protocol.NewError(protocol.CodeUnknown)
	}
	var result ledger.Result
	if operation.Definition().IsRead {
		result = f.shards[shard].Ledger.Read(operation)
	} else {
		result = f.applyOperation(shard, operation)
	}
	if result.Code != protocol.CodeOK {
		return protocol.NewError(result.Code)
	}
	*reply.(*op.Outcome) = result.BuildOutcome()
	return nil
}

func (f *shardedFixture) healNetwork() {
	f.isReachable = func(uint16, uint16, op.Operation) bool { return true }
}

// isolateBroker leaves the broker with id only its own shard.
func (f *shardedFixture) isolateBroker(id uint16) {
	f.isReachable = func(broker, shard uint16, _ op.Operation) bool { return (broker == id) == (shard == id) }
}

// refreshAll lets the brokers complete a change, and then lets them see that it is complete.
func (f *shardedFixture) refreshAll() {
	for range 3 {
		for _, broker := range f.brokers {
			broker.refreshSettings(f.t.Context())
		}
	}
}

func (f *shardedFixture) readSettings() *admin.Settings {
	current, failure := f.brokers[ShardID].Read(f.t.Context())
	testutil.RequireEqual(f.t, "failure of the read", failure, nil)
	return current.CloneSettings()
}

// buildRequest returns a new call that applies change to the current settings.
func (f *shardedFixture) buildRequest(change func(*admin.Settings)) admin.SettingsRequest {
	request := admin.SettingsRequest{Settings: *f.readSettings(), ChangeID: rand.Text()}
	request.IsPending = false
	change(&request.Settings)
	return request
}

func (f *shardedFixture) sendRequest(request admin.SettingsRequest) protocol.Code {
	if _, failure := f.brokers[ShardID].Replace(f.t.Context(), request, getNoOrder, acceptChange); failure != nil {
		return failure.Reason
	}
	return protocol.CodeOK
}

func (f *shardedFixture) setPrice(price uint32) protocol.Code {
	return f.sendRequest(f.buildRequest(func(settings *admin.Settings) { settings.Price = price }))
}

// requirePrices checks the price of each shard. 0 stands for a refusal.
func (f *shardedFixture) requirePrices(description string, expected ...uint32) {
	f.t.Helper()
	for id, shard := range f.shards {
		tariff, failure := f.brokers[id].GetTariff(shard)
		if failure != nil {
			tariff.Price = 0
		}
		testutil.RequireEqual(f.t, fmt.Sprintf("price of shard %d %s", id, description), tariff.Price, expected[id])
	}
}
