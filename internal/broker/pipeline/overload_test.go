package pipeline

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// createCluster returns a cluster of one shard, with key files.
func createCluster(t testing.TB) *config.Cluster {
	cluster := config.NewCluster()
	cluster.ShardCount, cluster.ReplicaCount, cluster.Origin.Address = 1, 1, "127.0.0.1:1"
	cluster.Brokers = []config.Node{{ID: 1, Address: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}}
	cluster.Gateways = []config.Node{{ID: 1, Address: "127.0.0.1:4", AdminAddress: "127.0.0.1:5"}}
	testutil.RequireNoError(t, authority.CreateCluster(cluster, t.TempDir()))
	return cluster
}

// newOfflinePipeline returns a pipeline that serves the only shard of cluster, but has no replica.
func newOfflinePipeline(cluster *config.Cluster) *Pipeline {
	clock, shard := clusterclock.New(nil), shardstate.New(0, 1)
	clock.RecordOffsets(nil, 1, 1)
	shard.SetServing(true)
	shards := []*shardstate.Shard{shard}
	store := testutil.Must(settings.NewStore(settings.Options{Cluster: cluster, Logger: slog.New(slog.DiscardHandler), Clock: clock, Shards: shards, OnChange: func() {}}))
	return New(Options{Cluster: cluster, Clock: clock, Settings: store, GetSupportedVersion: func() uint16 { return op.MinSupportedVersion }}, shards)
}

func encodeRequests(messages ...protocol.Message) (requests []byte) {
	for _, message := range messages {
		requests = protocol.AppendMessage(append(requests, make([]byte, len(payword.AccountID{}))...), 1, message)
	}
	return requests
}

func parseBatch(c *connection, requests []byte) (*inboundBatch, error) {
	batch := newInboundBatch(c)
	batch.packet = append(wire.BeginRequests(nil, 1, 0)[wire.PacketHeaderSize:], requests...)
	return batch, batch.parse(1)
}

func decodeBatch(owner *Pipeline, batch *inboundBatch, queueDelay time.Duration) *proposal {
	p := newProposal(owner)
	p.shard, p.batches = owner.shards[0], []*inboundBatch{batch}
	p.decode(owner.limits, batch.arrival.Add(queueDelay))
	return p
}

// requestsByPriority starts with the request that overload refuses first.
var requestsByPriority = encodeRequests(
	&protocol.Redeem{Redemptions: []payword.Redemption{{}}},
	&protocol.Redeem{Redemptions: []payword.Redemption{{}, {Final: true}}}, &protocol.Open{Chains: make([]protocol.ChainRequest, 1)}, &protocol.GetBalance{},
	&protocol.StartSession{}, &protocol.Open{Urgent: true, Chains: make([]protocol.ChainRequest, 1)},
)

func TestQueueDelayRefusesLowPrioritiesFirst(t *testing.T) {
	owner := newOfflinePipeline(createCluster(t))
	batch, err := parseBatch(&connection{pipeline: owner}, requestsByPriority)
	if err != nil {
		t.Fatal(err)
	}
	for queueDelay, refusedCount := range map[time.Duration]int{100 * time.Millisecond: 0, 300 * time.Millisecond: 1, 500 * time.Millisecond: 4, time.Second: 6} {
		for index, r := range decodeBatch(owner, batch, queueDelay).requests {
			refused := r.failure != nil && r.failure.Reason == protocol.CodeOverloaded && r.failure.RetryAfter() > 0
			if refused != (index < refusedCount) {
				t.Errorf("after %v, request %d has failure %v, expected the first %d to be overloaded", queueDelay, index, r.failure, refusedCount)
			}
		}
	}
}

func TestQueuesAreBoundedWhileNothingCommits(t *testing.T) {
	owner := newOfflinePipeline(createCluster(t))
	owner.maxActiveSize = 0
	c := &connection{pipeline: owner}
	requests := bytes.Repeat(encodeRequests(&protocol.Redeem{Redemptions: make([]payword.Redemption, 40)}), 50)
	for range 2 * maxQueuedSize / len(requests) {
		batch, err := parseBatch(c, requests)
		if err != nil {
			t.Fatal(err)
		}
		owner.enqueue(batch)
		if backlog := owner.MeasureBacklog(); backlog > maxQueuedSize {
			t.Fatalf("backlog is %d bytes, maximum %d", backlog, maxQueuedSize)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if refusal := wire.FinishPacket(wire.BeginReplies(nil, 1, protocol.CodeOverloaded), 0); !bytes.HasPrefix(c.output, refusal) {
		t.Errorf("output has %d bytes, expected it to start with the refusal %x", len(c.output), refusal)
	}
}

func TestAccountRateIsLimitedAfterItsBurst(t *testing.T) {
	limits := newAccountLimits(config.BrokerSettings{AccountRequestRate: 10, AccountFailureRate: 1})
	busy, now := &payword.AccountID{1}, time.Now()
	admit := func(account *payword.AccountID, now time.Time) *protocol.Error {
		requests := []request{{account: *account}}
		limits.prepareCharge(&requests[0], 1)
		limits.admitRequests(requests, now)
		return requests[0].failure
	}
	admittedCount := 0
	for admit(busy, now) == nil && admittedCount < 1000 {
		admittedCount++
	}
	if admittedCount != 41 {
		t.Errorf("burst admitted %d requests, expected 41", admittedCount)
	}
	// So many other accounts share every slot with the busy one.
	for other := range 16 * rateSlotCount {
		if refusal := admit(&payword.AccountID{2, byte(other), byte(other >> 8), byte(other >> 16)}, now); refusal != nil {
			t.Fatalf("first request of account %d was refused: %v", other, refusal)
		}
	}
	refusal := admit(busy, now)
	if refusal == nil || refusal.Reason != protocol.CodeRateLimited {
		t.Fatalf("request beyond the burst has refusal %v, expected rate_limited", refusal)
	}
	if refusal := admit(busy, now.Add(refusal.RetryAfter())); refusal != nil {
		t.Errorf("request after the retry delay was refused: %v", refusal)
	}
}

// FuzzBatch passes a batch through every stage but replication, and checks that
// each request receives exactly one reply.
func FuzzBatch(f *testing.F) {
	f.Add(requestsByPriority, false)
	f.Add(encodeRequests(&protocol.Spend{}, &protocol.Purchase{},
		&op.Request{Operation: &op.Deliver{}, Operator: "name", Note: []byte("note")}, &op.Request{Operation: &op.GetAccount{}}), true)
	cluster := createCluster(f)
	f.Fuzz(func(t *testing.T, requests []byte, trusted bool) {
		owner := newOfflinePipeline(cluster)
		if failure := owner.Settings.Activate(0, nil); failure != nil {
			t.Fatal(failure)
		}
		c := &connection{pipeline: owner, trusted: trusted, kind: classifyConnection(trusted, nil)}
		batch, err := parseBatch(c, requests)
		if err != nil {
			return
		}
		p, w := decodeBatch(owner, batch, 0), newWorker(owner)
		w.verifyRedemptions([]*proposal{p}, owner.limits, batch.arrival)
		if p.buildEntry(); p.entry != nil {
			if err := owner.shards[0].Ledger.Apply(p.entry, &p.results); err != nil {
				t.Fatalf("the broker built an entry that stops every replica: %v", err)
			}
		}
		p.executeReads()
		w.buildReplies([]*proposal{p})
		replyCount := 0
		for rest := c.output[wire.PacketHeaderSize+wire.RepliesHeaderSize:]; len(rest) > 0; replyCount++ {
			var failure *protocol.Error
			if _, rest, failure = protocol.SplitMessage(rest); failure != nil {
				t.Fatal(failure)
			}
		}
		if replyCount != batch.requestCount {
			t.Errorf("%d requests received %d replies", batch.requestCount, replyCount)
		}
	})
}
