package pipeline

import (
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// commitTimePeriod is the least time over which the fastest commit of a shard is remembered.
const commitTimePeriod = 5 * time.Second

// delayMeter separates the time that entries spend in this broker from that of their replication.
type delayMeter struct {
	mutex sync.Mutex
	// localSum and entryCount cover the entries with viewers' requests since the last TakeLocalDelay.
	localSum   time.Duration
	entryCount int
	// commitTimes has the fastest commit of each shard, by ID, in the current period and in the previous one.
	commitTimes [2]map[uint16]time.Duration
	periodEnd   time.Time
}

func (m *delayMeter) advancePeriodLocked(now time.Time) {
	if now.Before(m.periodEnd) {
		return
	}
	if now.Sub(m.periodEnd) > commitTimePeriod {
		m.commitTimes[0] = nil
	}
	m.commitTimes = [2]map[uint16]time.Duration{{}, m.commitTimes[0]}
	m.periodEnd = now.Add(commitTimePeriod)
}

// recordEntry takes a proposal whose entry was committed, and that is answered at now.
func (m *delayMeter) recordEntry(p *proposal, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advancePeriodLocked(now)
	if fastest, exists := m.commitTimes[0][p.shard.ID]; !exists || p.commitTime < fastest {
		m.commitTimes[0][p.shard.ID] = p.commitTime
	}
	// An import keeps a queue on purpose.
	if len(p.batches) > 0 && p.batches[0].connection.kind == kindGateway {
		m.localSum += now.Sub(p.batches[0].arrival) - p.commitTime
		m.entryCount++
	}
}

// measureReplicationDelay returns the fastest commit of the slowest shard in the previous period. Queues
// slow some commits, and distance slows them all.
func (m *delayMeter) measureReplicationDelay(now time.Time) (delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advancePeriodLocked(now)
	for shard, fastest := range m.commitTimes[1] {
		if current, exists := m.commitTimes[0][shard]; exists {
			fastest = min(fastest, current)
		}
		delay = max(delay, fastest)
	}
	return delay
}

// TakeLocalDelay returns the mean time that viewers' entries have spent in the broker, apart from
// their replication, since the last call. It is 0 without such entries.
func (p *Pipeline) TakeLocalDelay() time.Duration {
	m := &p.delays
	m.mutex.Lock()
	defer m.mutex.Unlock()
	mean := m.localSum / time.Duration(max(m.entryCount, 1))
	m.localSum, m.entryCount = 0, 0
	return mean
}

// BroadcastDelayReport sends report to every broker.
func (p *Pipeline) BroadcastDelayReport(report wire.DelayReport) {
	packet := wire.AppendPacket(nil, wire.PacketDelayReport, codec.Append(nil, &report))
	p.broadcast(func(c *connection) {
		if c.kind == kindPrivileged && c.acceptsExtensions {
			c.send(packet)
		}
	})
}

// SetTrackerRank tells the gateways if rank differs from the last one. Calls must not be concurrent.
func (p *Pipeline) SetTrackerRank(rank uint8) {
	if p.trackerRank.Swap(uint32(rank)) != uint32(rank) {
		p.broadcast((*connection).sendTrackerRank)
	}
}

// sendTrackerRank needs Pipeline.connectionMutex.
func (c *connection) sendTrackerRank() {
	if c.requestsTracker && c.acceptsExtensions {
		c.send(wire.AppendPacket(nil, wire.PacketTrackerRank, []byte{byte(c.pipeline.trackerRank.Load())}))
	}
}
