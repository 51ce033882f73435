// Package simulation runs the real replication core and the real ledger, with
// settlement between shards, on a simulated network, clock and disks. One seed
// determines a whole run: the cluster, the traffic, the faults and every delay.
//
// A run injects faults under load while it checks safety at each step. Then it
// heals the cluster and checks that all groups serve, that all replicas are
// rebuilt, and that every account ends with exactly what a model predicts.
package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// Result summarizes a run.
type Result struct {
	// Counts holds how often each kind of fault and outcome occurred.
	Counts map[string]int
	// Fingerprint depends on the time and order of all events.
	Fingerprint uint64
}

// violation is the panic value of a failed check.
type violation string

type simulation struct {
	random *rand.Rand
	now    time.Duration
	events eventHeap
	// eventCount orders events that have the same time.
	eventCount uint64
	result     Result
	logger     *slog.Logger

	layout          core.Layout
	snapshotLogSize int
	rebuildDelay    time.Duration
	// servers[i] has node ID i+1. The last one is not a founding member.
	servers []*server
	network network
	// faultsActive enables faults, and the long tails of all delays.
	faultsActive bool
	workload     workload
	checker      checker
}

// Run simulates one seed, and returns an error for the first violation. If
// trace is not nil, it receives a log of faults and protocol events.
func Run(seed uint64, trace io.Writer) (Result, error) {
	return runScenario(seed, trace, (*simulation).runLastScenario)
}

// runScenario is Run with the scenario that follows the random faults.
func runScenario(seed uint64, trace io.Writer, lastScenario func(*simulation)) (result Result, err error) {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), result: Result{Counts: map[string]int{}}}
	s.logger = slog.New(slog.DiscardHandler)
	if trace != nil {
		s.logger = slog.New(slog.NewTextHandler(trace, &slog.HandlerOptions{ReplaceAttr: s.replaceLogTime}))
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %v: %s", seed, s.now, cause)
		default:
			err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, s.now, cause, debug.Stack())
		}
		result = s.result
	}()
	s.createCluster()
	s.startWorkload()
	s.injectFaults(s.drawDuration(10*time.Second, 30*time.Second))
	s.healCluster()
	s.checkConvergence()
	s.checkFinalBalances()
	lastScenario(s)
	return s.result, nil
}

func (s *simulation) replaceLogTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Duration(slog.TimeKey, s.now.Round(time.Microsecond))
	}
	return attribute
}

func (s *simulation) createCluster() {
	s.layout = core.Layout{ClusterID: 1, GroupCount: 2 + s.random.IntN(2), ReplicaCount: choose(s, 1, 3, 3, 3, 3, 3, 5, 5)}
	for index := range s.layout.ReplicaCount + choose(s, 0, 0, 1, 2) {
		s.layout.Members = append(s.layout.Members, core.Member{
			ID: core.NodeID(index + 1), Zone: choose(s, "", "a", "b", "c"), Spare: index >= s.layout.ReplicaCount && s.drawBool(0.5),
		})
	}
	s.snapshotLogSize, s.rebuildDelay = choose(s, 2<<10, 16<<10, 1<<20), choose(s, 1500*time.Millisecond, 4*time.Second, time.Minute)
	s.network = newNetwork(s)
	s.checker = newChecker(s)
	s.logger.Info("cluster", "layout", fmt.Sprintf("%+v", s.layout), "loss", s.network.lossRate, "late", s.network.lateRate)
	for index := range len(s.layout.Members) + 1 {
		added := &server{simulation: s, id: core.NodeID(index + 1), disk: disk{files: map[uint64][]byte{}}}
		if index < len(s.layout.Members) {
			added.disk.content.Apply(core.Stamp{}, core.FormatDisk(added.id, s.layout).Groups)
		}
		added.backups = []disk{added.disk.clone()}
		s.servers = append(s.servers, added)
	}
	s.startAllServers()
}

func (s *simulation) failf(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (s *simulation) count(name string) { s.result.Counts[name]++ }

func choose[Value any](s *simulation, values ...Value) Value {
	return values[s.random.IntN(len(values))]
}

func (s *simulation) drawBool(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawLatency returns up to typical, but sometimes 50 times as much while faults are active.
func (s *simulation) drawLatency(typical time.Duration) time.Duration {
	if s.faultsActive && s.drawBool(0.03) {
		typical *= 50
	}
	return s.drawDuration(typical/10, typical)
}

type event struct {
	time   time.Duration
	number uint64
	action func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].number < h[j].number
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (s *simulation) schedule(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{s.now + delay, s.eventCount, action})
}

// runFor runs all events of the next duration.
func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		s.result.Fingerprint = s.result.Fingerprint*fingerprintMultiplier + uint64(next.time) + next.number
		if next.action(); s.eventCount > maxEventCount {
			s.failf("more than %d events: messages are multiplying", maxEventCount)
		}
	}
	s.now = end
}

const (
	// fingerprintMultiplier is the 64-bit FNV prime.
	fingerprintMultiplier = 1099511628211
	// maxEventCount is several times what the busiest run needs.
	maxEventCount = 500_000
)
