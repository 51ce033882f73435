// Package virtualcluster runs a cluster in the virtual time of package synctest, for tests of real clients.
//
// The broker is the real one, with its log, ledger, pipeline and tracker. Each gateway is the real hub
// and router. Only the sockets are replaced, and a [Filter] decides the fate of each frame of a viewer.
// The package has no scenario and checks nothing. [Cluster.ListEvents] returns the ledger's own
// record, against which a test can check what clients report.
package virtualcluster

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// ShardCount and GatewayCount are the smallest for which two viewers can have different ones.
	ShardCount, GatewayCount = 2, 2

	brokerID      = 1
	startTimeout  = time.Minute
	tokenLifetime = 12 * time.Hour
)

// startTime replaces the year 2000, in which a bubble starts. Chain numbers count from a later date.
var startTime = time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)

// Cluster is one broker and GatewayCount gateways. Only the test's goroutine may call its methods.
type Cluster struct {
	Config *config.Cluster
	Admin  *adminclient.Client

	t       *testing.T
	logger  *slog.Logger
	network *memoryNetwork
	filter  Filter
	// stopBroker waits until the broker has stopped.
	stopBroker func()

	// mutex guards the remaining fields.
	mutex    sync.Mutex
	gateways [GatewayCount]*gateway
	shards   []*shardstate.Shard
	// events has, for each shard, those of its current history.
	events [ShardCount][]ledger.Event
}

// Start returns a serving cluster, which stops at the end of the test. It must be called in a
// bubble of package synctest. With a nil filter, every frame is delivered once, after DefaultDelay.
func Start(t *testing.T, filter Filter) *Cluster {
	time.Sleep(time.Until(startTime))
	settings := config.NewCluster()
	settings.ShardCount, settings.ReplicaCount, settings.Broker.RuntimeDirectory = ShardCount, 1, "none"
	settings.Origin.Address = "origin.test:1"
	settings.Brokers = []config.Node{{ID: brokerID, Address: "127.0.0.1:1", AdminAddress: "127.0.0.1:2"}}
	for index := range GatewayCount {
		host := fmt.Sprintf("gateway-%d.test", index)
		settings.Gateways = append(settings.Gateways, config.Node{ID: uint16(1 + index), Address: host + ":1", AdminAddress: host + ":2"})
	}
	settings.RecordFounders()
	testutil.RequireNoError(t, authority.CreateCluster(settings, t.TempDir()))
	testutil.RequireNoError(t, broker.Format(settings, brokerID))

	ctx, stopNetwork := context.WithCancel(context.Background())
	c := &Cluster{
		Config: settings, t: t, filter: filter, network: &memoryNetwork{ctx: ctx, listeners: map[string]*memoryListener{}},
		logger: slog.New(slog.DiscardHandler),
	}
	t.Cleanup(func() {
		c.stopServices()
		stopNetwork()
	})
	c.startServices()
	return c
}

// StopBroker stops the broker. The gateways keep their viewers, and refuse requests as unavailable.
func (c *Cluster) StopBroker() { c.stopBroker() }

// StartBroker starts the stopped broker on its data directory, and does not wait until it serves.
func (c *Cluster) StartBroker() {
	ctx, cancel := context.WithCancel(c.network.ctx)
	result := make(chan error, 1)
	go func() {
		result <- broker.Run(ctx, broker.Options{
			Cluster: c.Config, ID: brokerID, DataDirectory: c.Config.DataDirectory(brokerID), Logger: c.logger,
			Network: c.network, ObserveShards: c.observeShards,
		})
	}()
	c.stopBroker = sync.OnceFunc(func() {
		cancel()
		testutil.RequireNoError(c.t, <-result)
	})
}

func (c *Cluster) startServices() {
	c.StartBroker()
	c.Admin = testutil.Must(adminclient.New(c.Config, ""))
	c.Admin.SetDialer(c.network.DialContext)
	for index := range GatewayCount {
		c.RestartGateway(index)
	}
	testutil.WaitUntil(c.t, startTimeout, "every gateway reaches every shard", c.isServing)
}

func (c *Cluster) stopServices() {
	for index := range GatewayCount {
		c.getGateway(index).stop()
	}
	c.stopBroker()
}

func (c *Cluster) isServing() bool {
	for index := range GatewayCount {
		if router := c.getGateway(index).router; router.Metadata() == nil || router.CountServedShards() < ShardCount {
			return false
		}
	}
	return true
}

func (c *Cluster) observeShards(shards []*shardstate.Shard) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shards = shards
	for _, shard := range shards {
		shard.History.SetObserver(func(event *ledger.Event) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			recorded := *event
			recorded.Note = nil
			c.events[shard.ID] = append(c.events[shard.ID], recorded)
		})
	}
}

// ListEvents returns the events of the current history of shard, in order. A restore removes the lost ones.
// Any goroutine may call it.
func (c *Cluster) ListEvents(shard uint16) []ledger.Event {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.events[shard][:len(c.events[shard]):len(c.events[shard])]
}

// CreateAccount deposits amount of allowance for a new subject on shard, and returns the subject and its ID.
func (c *Cluster) CreateAccount(prefix string, shard uint16, amount int64) (subject string, id payword.AccountID) {
	accountKey := testutil.Must(c.Config.LoadAccountKey())
	for number := 0; number == 0 || id.Shard(ShardCount) != shard; number++ {
		subject = fmt.Sprint(prefix, "-", number)
		id = payword.DeriveAccountID(accountKey, subject)
	}
	deposit := admin.Deposit{Account: subject, Amount: amount, Class: payword.Allowance, Reference: subject}
	testutil.RequireNoError(c.t, testutil.Must(c.Admin.Deposit(c.t.Context(), []admin.Deposit{deposit}))[0].Err())
	return subject, id
}

// BuildClientConfig returns the Address and Login of a client of subject, with dialer.
func (c *Cluster) BuildClientConfig(subject string, dialer *Dialer) client.Config {
	issuer := testutil.Must(c.Config.LoadLoginIssuer())
	login := func(context.Context) (string, error) { return issuer.IssueToken(subject, tokenLifetime, auth.Claims{}) }
	return client.Config{Address: c.Config.Gateways[0].Address, Login: login, Dialer: dialer}
}

// ApplyToShard applies the operations that build appends, in no virtual time. It stands for traffic or
// time that would take minutes to simulate. The entry bypasses the log, which only a restart would read.
func (c *Cluster) ApplyToShard(shard uint16, build func(*ledger.Batch)) {
	synctest.Wait()
	batch := ledger.NewBatch(ShardCount)
	build(batch)
	testutil.RequireNoError(c.t, c.shards[shard].Apply(0, batch.Finish(time.Now(), ledger.DefaultTariff()), nil))
}

// AdvanceServingTime makes every shard count duration as served, which ends sessions and seals chains.
func (c *Cluster) AdvanceServingTime(duration time.Duration) {
	for shard := range uint16(ShardCount) {
		c.ApplyToShard(shard, func(batch *ledger.Batch) {
			for remaining := duration; remaining > 0; remaining -= ledger.MaxTick {
				batch.Append(&op.Tick{Elapsed: min(remaining, ledger.MaxTick)})
			}
		})
	}
}
