package tracker

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

const (
	// sweepPeriod equals the gateways' heartbeat interval, at which the broker wakes anyway.
	sweepPeriod = 400 * time.Millisecond
	// sweepsPerCycle is the number of sweeps that refresh every member once.
	sweepsPerCycle = int(RefreshInterval / sweepPeriod)
	// Gateways send a packet at least once a second. The viewers of one that has lost power are not
	// introduced after more than maxListedSilentSweeps, which is 1.2 to 1.6 s, and its session ends after
	// more than maxSilentSweeps. The limits count sweeps, so a pause of this process does not exceed them.
	maxListedSilentSweeps, maxSilentSweeps = 3, 9
)

// Service is the tracker of one broker. It matches the viewers that gateways assign
// to it, and passes signals between gateways. It is safe for concurrent
// use. See journal/decisions/trackers.md.
type Service struct {
	// MaxPartitionSize starts as DefaultMaxPartitionSize. It may be changed before Run.
	MaxPartitionSize int

	partitions partitionTable
	workers    workerPool
	planner    planner
	relay      *relay
	flusher    *flusher
	sweepCount atomic.Int64
	// slotCount is the total length of the sessions' members, and memberCount counts those that are not nil.
	memberCount, slotCount atomic.Int64

	// mutex guards sessions.
	mutex    sync.Mutex
	sessions map[*Session]struct{}
}

// NewService returns a Service that allows each account offerLimit. window is the cluster's batch window.
func NewService(offerLimit ratelimit.Limit, window time.Duration) *Service {
	s := &Service{
		MaxPartitionSize: DefaultMaxPartitionSize, planner: planner{swarms: make(map[wire.SwarmKey]*plannedSwarm)},
		relay: newRelay(offerLimit), flusher: newFlusher(window), sessions: make(map[*Session]struct{}),
	}
	s.workers.updateThreadCount()
	// The time of partition 0 begins with the service.
	s.partitions.lock(0).mutex.Unlock()
	return s
}

// Run keeps the index and the plans current until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for sleep.For(ctx, pacing.FindAlignedDelay(time.Now(), sweepPeriod)) == nil {
		phase := int(s.sweepCount.Add(1) % int64(sweepsPerCycle))
		s.workers.updateThreadCount()
		s.partitions.expireAccounts()
		s.planner.reviewPlans(s.listFullSwarms(), s.MaxPartitionSize, s.relay)
		if phase == 0 {
			s.relay.removeFullBuckets()
		}
		for _, session := range s.listSessions() {
			if session.silentSweeps.Add(1) > maxSilentSweeps {
				session.output.closeConnection(errors.New("the gateway is silent"))
			}
			if phase == 0 {
				s.planner.sendPlans(session)
			}
			session.reviewBacklog()
			session.refreshMembers(phase)
		}
	}
}

func (s *Service) listSessions() []*Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.sessions))
}

// listFullSwarms returns the swarms that have more than MaxPartitionSize members in partition 0.
func (s *Service) listFullSwarms() (keys []wire.SwarmKey) {
	if s.memberCount.Load() <= int64(s.MaxPartitionSize) {
		return nil
	}
	p := s.partitions.lock(0)
	defer p.mutex.Unlock()
	for key, candidate := range p.swarms {
		if candidate.audienceCount > s.MaxPartitionSize {
			keys = append(keys, key)
		}
	}
	return keys
}

// Collectors returns the metrics of s.
func (s *Service) Collectors() []prometheus.Collector {
	newGauge := func(name, help string, read func() int) prometheus.Collector {
		options := prometheus.GaugeOpts{Name: "chunkpay_tracker_" + name, Help: help}
		return prometheus.NewGaugeFunc(options, func() float64 { return float64(read()) })
	}
	newSum := func(name, help string, count func(*Tracker) int) prometheus.Collector {
		return newGauge(name, help, func() int { return s.partitions.sumCounts(count) })
	}
	return []prometheus.Collector{
		newGauge("gateways", "Gateway processes that have registered.", func() int { return len(s.relay.getRoutes()) }),
		newGauge("viewers", "Viewers that this tracker has.", func() int { return int(s.memberCount.Load()) }),
		newGauge("split_swarms", "Swarms of this tracker's titles that have several partitions.", s.planner.countSplitSwarms),
		newSum("swarms", "Swarms, and partitions of split swarms, with at least one member.", (*Tracker).SwarmCount),
		newSum("uploaders", "Viewers that the tracker can introduce.", (*Tracker).UploaderCount),
		newSum("suspects", "Accounts that mostly fail the viewers that are sent to them.", func(t *Tracker) int { return len(t.suspects) }),
	}
}
