// Package acceptors lets the gateway processes of a host share one listening socket, and
// elects the few that accept from it.
//
// Joiners need short batch windows and warm caches, and established viewers need neither.
// So one process, the primary, accepts until it is nearly full, and others help only while
// it is busy. A process that the audience does not need gets no connection. The processes
// agree through shared memory. If one stops, its successor finds the waiting connections in
// the socket's queue. See journal/decisions/two-lanes.md.
package acceptors

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

const (
	// MaxProcessCount is the limit on the processes of a host.
	MaxProcessCount = 1024
	// ReviewInterval is the period at which each process must call Member.Review.
	ReviewInterval = 200 * time.Millisecond
	// reviewTimeout is the time without a review after which a process counts as stopped.
	reviewTimeout = 3 * ReviewInterval
	// loginsPerAcceptor is a third of the logins that a process runs at once. With a round
	// trip of 40 ms, it stands for about 900 joins a second, or half of a core.
	loginsPerAcceptor = 64
	// helpTime is the time with too many helpers after which up to half of them stop.
	helpTime = 2 * time.Second

	// The primary asks for a successor at 1/handoverDivisor of its connections free, which
	// last until the successor's review. A successor needs 1/candidateDivisor free.
	handoverDivisor, candidateDivisor = 64, 16
)

// Load is the state of one process.
type Load struct {
	// ConnectionLimit is 0 while the process cannot serve new viewers.
	ConnectionCount, ConnectionLimit int
	// PendingLoginCount is the number of connections without a login.
	PendingLoginCount int
	// Limits are those that the process would give the host's new connections.
	admission.Limits
}

// election is the shared memory. It holds no pointers, and its zero value is valid. Its
// times are those of the host's monotonic clock.
type election struct {
	processCount, primaryIndex atomic.Int64
	// helperCount is the number of processes that accept beside the primary.
	helperCount, helpersNeededAt atomic.Int64
	processes                    [MaxProcessCount]processState
}

// processState is written by its process, or by the supervisor while there is none.
type processState struct {
	expiresAt, connectionCount, connectionLimit, pendingLoginCount atomic.Int64
	// These hold the admission.Limits, and are 0 unless the process accepts.
	rateBits, droppedShareBits atomic.Uint64
}

func (p *processState) isLive(now time.Duration) bool { return int64(now) < p.expiresAt.Load() }

// hasFreePart reports whether p is live, with more than 1/divisor of its connections free.
func (p *processState) hasFreePart(divisor int64, now time.Duration) bool {
	limit := p.connectionLimit.Load()
	return p.isLive(now) && (limit-p.connectionCount.Load())*divisor > limit
}

func (p *processState) hasFreeConnection(now time.Duration) bool {
	return p.isLive(now) && p.connectionCount.Load() < p.connectionLimit.Load()
}

// review publishes the load of the process at index, and reports whether it should accept.
func (e *election) review(index int, load Load, now time.Duration) bool {
	own := &e.processes[index]
	own.connectionCount.Store(int64(load.ConnectionCount))
	own.connectionLimit.Store(int64(load.ConnectionLimit))
	own.expiresAt.Store(int64(now + reviewTimeout))
	own.pendingLoginCount.Store(int64(load.PendingLoginCount))
	e.adjustHelperCount(now)
	isElected := e.elect(index, now)
	if !isElected {
		load.Limits = admission.Limits{}
	}
	own.rateBits.Store(math.Float64bits(load.Rate))
	own.droppedShareBits.Store(math.Float64bits(load.DroppedShare))
	return isElected
}

// elect reports whether the process at index should accept, and may make it the primary.
func (e *election) elect(index int, now time.Duration) bool {
	own := &e.processes[index]
	// Candidates rank by index, so the last processes stay idle.
	primaryIndex := e.primaryIndex.Load()
	var rank, candidateCount int64
	hostHasFreeConnection := false
	for otherIndex := range e.processCount.Load() {
		other := &e.processes[otherIndex]
		if other == own {
			rank = candidateCount
		}
		if otherIndex != primaryIndex && other.hasFreePart(candidateDivisor, now) {
			candidateCount++
		}
		hostHasFreeConnection = hostHasFreeConnection || other.hasFreeConnection(now)
	}
	isCandidate := own.hasFreePart(candidateDivisor, now)
	switch {
	case !own.hasFreeConnection(now):
		// A host that is full must still refuse connections, and answer health checks.
		return !hostHasFreeConnection
	case primaryIndex == int64(index):
		return true
	case e.processes[primaryIndex].hasFreePart(handoverDivisor, now):
	case candidateCount == 0:
		return true
	case isCandidate && rank == 0:
		return e.primaryIndex.CompareAndSwap(primaryIndex, int64(index))
	}
	return isCandidate && rank < e.helperCount.Load()
}

// adjustHelperCount adds the helpers that the pending logins need at once, and removes others slowly.
func (e *election) adjustHelperCount(now time.Duration) {
	neededCount := min(int64(e.sumLoads(now).pendingLoginCount/loginsPerAcceptor), e.processCount.Load()-1)
	if count := e.helperCount.Load(); neededCount >= count || now-time.Duration(e.helpersNeededAt.Load()) > helpTime {
		e.helpersNeededAt.Store(int64(now))
		e.helperCount.Store(max(neededCount, count/2))
	}
}

// HostLoad is the state of all live processes.
type HostLoad struct {
	// A connection with a pending login counts as free.
	ConnectionCount, FreeConnectionCount, AcceptorCount int
	// Limits are the strictest of the acceptors.
	admission.Limits
	pendingLoginCount int
}

func (e *election) sumLoads(now time.Duration) HostLoad {
	host := HostLoad{AcceptorCount: 1 + int(e.helperCount.Load())}
	for index := range e.processCount.Load() {
		if process := &e.processes[index]; process.isLive(now) {
			connectionCount := int(max(process.connectionCount.Load()-process.pendingLoginCount.Load(), 0))
			host.ConnectionCount += connectionCount
			host.FreeConnectionCount += max(int(process.connectionLimit.Load())-connectionCount, 0)
			host.pendingLoginCount += int(process.pendingLoginCount.Load())
			host.DroppedShare = max(host.DroppedShare, math.Float64frombits(process.droppedShareBits.Load()))
			if rate := math.Float64frombits(process.rateBits.Load()); rate > 0 && (host.Rate == 0 || rate < host.Rate) {
				host.Rate = rate
			}
		}
	}
	return host
}
