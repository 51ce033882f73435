package pipeline

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

func TestDelaysOfEntriesAreSplitByCause(t *testing.T) {
	p, now := new(Pipeline), time.Unix(1_800_000_000, 0)
	recordEntry := func(shard uint16, kind connectionKind, localTime, commitTime time.Duration) {
		batch := &inboundBatch{connection: &connection{kind: kind}, arrival: now.Add(-localTime - commitTime)}
		entry := &proposal{shard: &leaderState{Shard: shardstate.New(shard, 2)}, batches: []*inboundBatch{batch}, commitTime: commitTime}
		p.delays.recordEntry(entry, now)
	}
	recordEntry(0, kindGateway, 10, 30)
	recordEntry(1, kindGateway, 30, 500)
	recordEntry(1, kindPrivileged, 9000, 80)
	testutil.RequireEqual(t, "local delay", p.TakeLocalDelay(), 20)
	testutil.RequireEqual(t, "local delay without further entries", p.TakeLocalDelay(), 0)
	testutil.RequireEqual(t, "replication delay", p.delays.measureReplicationDelay(now.Add(commitTimePeriod)), 80)
	testutil.RequireEqual(t, "replication delay without entries", p.delays.measureReplicationDelay(now.Add(2*commitTimePeriod)), 0)
}

func TestReleasedRoutersReceiveNoPacketOfANewKind(t *testing.T) {
	for _, acceptsExtensions := range []bool{false, true} {
		p := new(Pipeline)
		gateway := &connection{pipeline: p, kind: kindGateway, requestsTracker: true, acceptsExtensions: acceptsExtensions}
		broker := &connection{pipeline: p, kind: kindPrivileged, acceptsExtensions: acceptsExtensions}
		p.connections = map[*connection]struct{}{gateway: {}, broker: {}}
		p.SetTrackerRank(1)
		p.BroadcastDelayReport(wire.DelayReport{})
		testutil.RequireEqual(t, "the gateway has a packet", len(gateway.output) > 0, acceptsExtensions)
		testutil.RequireEqual(t, "the broker has a packet", len(broker.output) > 0, acceptsExtensions)
	}
}
