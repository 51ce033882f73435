package broker

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/clusterclock"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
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

// newOfflineBroker returns a broker that claims to serve its one shard, but has no replica.
func newOfflineBroker(cluster *config.Cluster) *broker {
	b := &broker{cluster: cluster, metrics: newMetrics(), shards: []*shardstate.Shard{shardstate.New(0, 1)}}
	b.clock = clusterclock.New(nil)
	b.clock.RecordOffsets(nil, 1)
	b.settings = testutil.Must(settings.NewStore(settings.Options{Cluster: b.cluster, Logger: slog.New(slog.DiscardHandler), Clock: b.clock, Shard: b.shards[0], OnChange: func() {}}))
	b.shards[0].SetServing(true)
	b.pipeline = newPipeline(b)
	return b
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

func decodeBatch(b *broker, batch *inboundBatch, queueDelay time.Duration) *proposal {
	p := newProposal(b.pipeline)
	p.shard, p.batches = b.pipeline.shards[0], []*inboundBatch{batch}
	p.decode(b.pipeline.limits, batch.arrival.Add(queueDelay))
	return p
}

// requestsByPriority starts with the request that overload refuses first.
var requestsByPriority = encodeRequests(
	&protocol.Redeem{Redemptions: []payword.Redemption{{}}},
	&protocol.Redeem{Redemptions: []payword.Redemption{{}, {Final: true}}}, &protocol.Open{Chains: make([]protocol.ChainRequest, 1)}, &protocol.GetBalance{},
	&protocol.StartSession{}, &protocol.Open{Urgent: true, Chains: make([]protocol.ChainRequest, 1)},
)

func TestQueueDelayRefusesLowPrioritiesFirst(t *testing.T) {
	b := newOfflineBroker(createCluster(t))
	batch, err := parseBatch(&connection{broker: b}, requestsByPriority)
	if err != nil {
		t.Fatal(err)
	}
	for queueDelay, refusedCount := range map[time.Duration]int{100 * time.Millisecond: 0, 300 * time.Millisecond: 1, 500 * time.Millisecond: 4, time.Second: 6} {
		for index, r := range decodeBatch(b, batch, queueDelay).requests {
			refused := r.failure != nil && r.failure.Reason == protocol.CodeOverloaded && r.failure.RetryAfter() > 0
			if refused != (index < refusedCount) {
				t.Errorf("after %v, request %d has failure %v, expected the first %d to be overloaded", queueDelay, index, r.failure, refusedCount)
			}
		}
	}
}

func TestQueuesAreBoundedWhileNothingCommits(t *testing.T) {
	b := newOfflineBroker(createCluster(t))
	b.pipeline.maxActiveSize = 0
	c := &connection{broker: b}
	requests := bytes.Repeat(encodeRequests(&protocol.Redeem{Redemptions: make([]payword.Redemption, 40)}), 50)
	for range 2 * maxQueuedSize / len(requests) {
		batch, err := parseBatch(c, requests)
		if err != nil {
			t.Fatal(err)
		}
		b.pipeline.enqueue(batch)
		if backlog := b.pipeline.measureBacklog(); backlog > maxQueuedSize {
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

func TestAuditReportsDivergentReplica(t *testing.T) {
	answers := make([]controlAnswer[[]*shardstate.Checkpoint], 4)
	for index, checkpoint := range []*shardstate.Checkpoint{{Hash: 1}, nil, {Hash: 1, Report: new(ledger.Report)}, {Hash: 2}} {
		answers[index].result = []*shardstate.Checkpoint{checkpoint}
	}
	if round, failure := compareCheckpoints(answers, 1); failure != nil || len(round.divergences) != 1 || round.comparedCount != 3 {
		t.Errorf("compareCheckpoints = %+v, %v, expected one divergence among 3 replicas", round, failure)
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
		b := newOfflineBroker(cluster)
		if failure := b.settings.Activate(0, nil); failure != nil {
			t.Fatal(failure)
		}
		c := &connection{broker: b, trusted: trusted, kind: classifyConnection(trusted, nil)}
		batch, err := parseBatch(c, requests)
		if err != nil {
			return
		}
		p, w := decodeBatch(b, batch, 0), newWorker(b)
		w.verifyRedemptions([]*proposal{p}, b.pipeline.limits, batch.arrival)
		if p.buildEntry(); p.entry != nil {
			if err := b.shards[0].Ledger.Apply(p.entry, &p.results); err != nil {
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

func TestThreadCountRisesAtOnceAndFallsSlowly(t *testing.T) {
	governor := threadGovernor{count: 16, maxCount: 16}
	for index, step := range []struct {
		busyCores             float64
		reviewCount, expected int
	}{{0.1, scaleDownReviewCount - 1, 16}, {0.1, 1, 1}, {0.9, 1, 4}, {3.5, 1, 16}, {1, scaleDownReviewCount, 3}} {
		for range step.reviewCount {
			governor.review(step.busyCores)
		}
		if governor.count != step.expected {
			t.Fatalf("step %d: thread count is %d, expected %d", index, governor.count, step.expected)
		}
	}
}
