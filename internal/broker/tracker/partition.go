package tracker

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// partition is a Tracker with its own mutex and its own origin of time.
type partition struct {
	mutex sync.Mutex
	// Tracker is nil while the partition is unused.
	*Tracker
	startTime time.Time
	// The padding keeps the mutexes of two partitions out of one cache line.
	_ [64]byte
}

// partitionTable is the index of a Service. Partition i holds partition i of every split swarm. The evidence
// on an account belongs to one Tracker, so all whole swarms share partition 0, where it covers all their titles.
type partitionTable struct {
	partitions [wire.MaxPartitionCount]partition
	// usedSet has the bit 1<<index for each partition whose Tracker is not nil.
	usedSet atomic.Uint64
}

// lock returns a partition with a Tracker. The caller unlocks its mutex.
func (t *partitionTable) lock(index uint8) *partition {
	p := &t.partitions[index]
	p.mutex.Lock()
	if p.Tracker == nil {
		p.Tracker, p.startTime = New(rand.Uint64()), time.Now()
		t.usedSet.Or(1 << index)
	}
	return p
}

// lockEach yields the partitions in use, each with its mutex held.
func (t *partitionTable) lockEach() iter.Seq2[uint8, *partition] {
	return func(yield func(uint8, *partition) bool) {
		for index := range uint8(len(t.partitions)) {
			if t.usedSet.Load()&(1<<index) == 0 {
				continue
			}
			p := t.lock(index)
			continues := yield(index, p)
			p.mutex.Unlock()
			if !continues {
				return
			}
		}
	}
}

// expireAccounts also frees the partitions that merged swarms have left empty, since maps never shrink.
func (t *partitionTable) expireAccounts() {
	for index, p := range t.lockEach() {
		p.ExpireAccounts(time.Since(p.startTime))
		if index > 0 && len(p.accountTable.accounts) == 0 {
			p.Tracker = nil
			t.usedSet.And(^(1 << index))
		}
	}
}

// sumCounts returns the sum of count over the partitions.
func (t *partitionTable) sumCounts(count func(*Tracker) int) (sum int) {
	for _, p := range t.lockEach() {
		sum += count(p.Tracker)
	}
	return sum
}

// assignSeedRange asks the partitions that have a shortage until one assigns a range. The chance of each
// to be next is proportional to its demand, as it would be in one Tracker.
func (t *partitionTable) assignSeedRange(offer *wire.SeedOffer) protocol.SeedRange {
	type drawnPartition struct {
		index uint8
		order float64
	}
	var drawn []drawnPartition
	for index, p := range t.lockEach() {
		if rate := p.sumShortages(findDemandScope(offer.Locality), time.Since(p.startTime)); rate > 0 {
			drawn = append(drawn, drawnPartition{index, rand.ExpFloat64() / rate})
		}
	}
	slices.SortFunc(drawn, func(a, b drawnPartition) int { return cmp.Compare(a.order, b.order) })
	for _, next := range drawn[:min(len(drawn), drawCount)] {
		p := t.lock(next.index)
		assigned := p.AssignSeedRange(offer, time.Since(p.startTime))
		p.mutex.Unlock()
		if assigned.Title != "" {
			return assigned
		}
	}
	return protocol.SeedRange{}
}

// partitionCursor holds the mutex of at most one partition. It keeps that mutex for consecutive
// operations on the partition, since passing it between cores costs more than most of them.
type partitionCursor struct {
	table *partitionTable
	held  *partition
	// wallTime is the time of all operations.
	wallTime time.Time
}

// lock returns the Tracker of a partition, and wallTime on its clock. The Tracker may be used until the next call of c.
func (c *partitionCursor) lock(index uint8) (*Tracker, time.Duration) {
	if c.held != &c.table.partitions[index] {
		c.unlock()
		c.held = c.table.lock(index)
	}
	return c.held.Tracker, c.wallTime.Sub(c.held.startTime)
}

func (c *partitionCursor) unlock() {
	if c.held != nil {
		c.held.mutex.Unlock()
		c.held = nil
	}
}
