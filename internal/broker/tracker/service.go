package tracker

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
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
	// maxMemberCount and maxTotalSlotCount bound the memory that gateways can claim. They allow
	// 4 million viewers in the titles of one tracker, and 33 million in a cluster.
	maxMemberCount, maxTotalSlotCount = 1 << 22, 1 << 25
	// prefetchDistance is the number of members by which a sweep's memory requests lead.
	prefetchDistance = 8
)

// Service is the tracker of one broker. It matches the viewers of the titles that
// gateways assign to it, and passes signals between gateways. It is safe for concurrent
// use. See journal/decisions/trackers.md.
type Service struct {
	startTime  time.Time
	offerLimit ratelimit.Limit
	window     time.Duration
	flushTimer *time.Timer

	// mutex is locked before the outputMutex of a Session.
	mutex    sync.Mutex
	tracker  *Tracker
	sessions map[*Session]struct{}
	// routes holds the sessions that have registered.
	routes map[wire.Route]*Session
	// offerBuckets holds only the buckets that were not full at the last sweep.
	offerBuckets    map[payword.AccountID]ratelimit.Bucket
	broadcastBucket ratelimit.Bucket
	// unflushed holds the sessions whose output waits for flushTimer.
	unflushed   []*Session
	pacer       pacing.Pacer
	memberCount int
	// slotCount is the total length of the sessions' members.
	slotCount int
	// candidates, outcomes and scratch are reused between items.
	candidates []protocol.Candidate
	outcomes   protocol.Outcomes
	scratch    []byte
}

// NewService returns a Service that allows each account offerLimit. Under load, output
// waits for up to a period of the slow lane, to share a write with the ledger's replies.
func NewService(offerLimit ratelimit.Limit, window time.Duration) *Service {
	s := &Service{
		startTime: time.Now(), offerLimit: offerLimit, window: window, pacer: pacing.NewRouterPacer(window),
		tracker: New(rand.Uint64()), sessions: make(map[*Session]struct{}), routes: make(map[wire.Route]*Session),
		offerBuckets: make(map[payword.AccountID]ratelimit.Bucket),
	}
	s.flushTimer = pacing.NewStoppedTimer(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.flushOverdueLocked()
	})
	return s
}

// findFlushDelay returns the time until the middle of a window, when its round has ended.
func (s *Service) findFlushDelay(now time.Time) time.Duration {
	return pacing.FindAlignedDelay(now.Add(-s.window/2), s.window)
}

// flushOverdueLocked is called once in each window while any session has output.
func (s *Service) flushOverdueLocked() {
	s.unflushed = slices.DeleteFunc(s.unflushed, func(session *Session) bool {
		age := session.incrementOutputAge()
		if age >= pacing.SlowWindowCount {
			session.connection.Flush()
		}
		session.unflushed = age > 0 && age < pacing.SlowWindowCount
		return !session.unflushed
	})
	if len(s.unflushed) > 0 {
		s.flushTimer.Reset(s.findFlushDelay(time.Now()))
	}
}

func (s *Service) flushLocked() {
	for _, session := range s.unflushed {
		session.unflushed = false
		session.connection.Flush()
	}
	clear(s.unflushed)
	s.unflushed = s.unflushed[:0]
}

// Run keeps the index current until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for phase := 0; sleep.For(ctx, pacing.FindAlignedDelay(time.Now(), sweepPeriod)) == nil; phase = (phase + 1) % sweepsPerCycle {
		s.mutex.Lock()
		sessions := slices.Collect(maps.Keys(s.sessions))
		now := time.Since(s.startTime)
		if s.tracker.ExpireAccounts(now); phase == 0 {
			maps.DeleteFunc(s.offerBuckets, func(_ payword.AccountID, bucket ratelimit.Bucket) bool { return bucket.IsFull(now) })
		}
		s.mutex.Unlock()
		for _, session := range sessions {
			s.sweepSession(session, phase)
		}
	}
}

func (s *Service) sweepSession(session *Session, phase int) {
	if session.silentSweeps.Add(1) > maxSilentSweeps {
		session.connection.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, members := time.Since(s.startTime), session.members
	for slot := phase; slot < len(members); slot += sweepsPerCycle {
		if next := slot + prefetchDistance*sweepsPerCycle; next < len(members) {
			prefetch.Value(members[next])
		}
		if member := members[slot]; member != nil {
			s.tracker.Refresh(member, now)
		}
	}
}

// Collectors returns the metrics of s.
func (s *Service) Collectors() []prometheus.Collector {
	newGauge := func(name, help string, read func() int) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "chunkpay_tracker_" + name, Help: help}, func() float64 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return float64(read())
		})
	}
	return []prometheus.Collector{
		newGauge("gateways", "Gateway processes that have registered.", func() int { return len(s.routes) }),
		newGauge("viewers", "Viewers of the titles that this tracker has.", func() int { return s.memberCount }),
		newGauge("swarms", "Swarms with at least one member.", s.tracker.SwarmCount),
		newGauge("uploaders", "Viewers that the tracker can introduce.", s.tracker.UploaderCount),
		newGauge("suspects", "Accounts that mostly fail the viewers that are sent to them.", func() int { return len(s.tracker.suspects) }),
	}
}
