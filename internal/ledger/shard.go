// Package ledger is the state machine of one shard: accounts, escrow,
// redemption, settlement between shards and billing.
//
// It performs no I/O and reads no clock, so replicas that apply the same entries
// reach the same state. A broker builds an entry with a [Batch], replicates it,
// and passes it to [Shard.Apply]. It verifies tags and tokens beforehand; the
// ledger decides everything that depends on state.
//
// The path of a payment is in open.go, redeem.go, settlement.go and spend.go. It reaches
// the files named billing*.go and chargeback*.go only through billingHooks.
package ledger

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// Shard is the state of one shard. Its methods are safe for concurrent use.
type Shard struct {
	// snapshotCount is the number of snapshots that are not released.
	snapshotCount atomic.Int64
	// publishedRestores is state.restores, and publishedSurvivors is state.survivors, for readers that take no lock.
	publishedRestores  atomic.Pointer[[]restore]
	publishedSurvivors atomic.Pointer[survivorSet]

	mutex sync.Mutex
	state
	versions versions
	frozen   frozenIndex
	// Each observer may be nil.
	observer, chainObserver func(*Event)
	activityObserver        func([]Activity)

	// scratch is nil unless an entry is being processed.
	*scratch
}

// scratch is the working memory for one entry.
type scratch struct {
	entry   decodedEntry
	results *Results
	// operator, writeID and text belong to the operation that is being applied.
	operator string
	writeID  op.WriteID
	// writeScope is valid if writeID is not zero.
	writeScope op.WriteScope
	text       []byte
	// lookup is the last one of the entry.
	lookup                        *op.SpillLookup
	message                       settlementMessage
	discardedResults              Results
	event                         Event
	prefetchList                  prefetch.List
	operationWindows, itemWindows windowRing
	activityCount                 int
	activities                    [activityBatchSize]Activity
}

// scratchPool is shared by the shards of a process, so that a scratch is likely to be cached.
var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// lockWithScratch locks the shard and sets s.scratch, until unlockWithScratch.
func (s *Shard) lockWithScratch() {
	s.mutex.Lock()
	s.scratch = scratchPool.Get().(*scratch)
}

func (s *Shard) unlockWithScratch() {
	s.flushActivities()
	scratchPool.Put(s.scratch)
	s.scratch = nil
	s.mutex.Unlock()
}

// state is everything that a snapshot holds.
type state struct {
	id, shardCount uint16
	version        uint16
	generation     uint16
	// mayHaveLostEntries is set by an op.StartGeneration, and never cleared.
	mayHaveLostEntries bool
	entryCount         uint64
	historyHash        uint64
	// writers is empty before op.Version5.
	writers writerList
	// confirmedGeneration is that of the last op.ConfirmTime.
	confirmedGeneration uint16
	// wallMillis is the wall time of the last entry.
	wallMillis int64
	policy     Policy

	// servingTime is the sum of all ticks.
	servingTime time.Duration
	epochStart  time.Duration
	// epochSealDelay is the longest seal delay of any policy since epochStart.
	epochSealDelay time.Duration

	totals Totals
	// closedPeriods[n] is period n+1. It is append-only.
	closedPeriods   []ClosedPeriod
	metadataVersion uint64
	// metadata is replaced, never modified.
	metadata []byte

	accounts   keyedTable[account]
	extensions table[accountExtension]
	// names holds the account names that bill amounts have carried.
	names table[nameFragment]
	// nameRevision changes whenever a name may have, and erasureCount with each op.Erase.
	nameRevision, erasureCount uint64
	// plainNamesEnd is the entry count up to which entries may hold names outside their texts.
	plainNamesEnd uint64
	billCredits   table[billCreditRow]
	deposits      referenceTable[depositRecord]
	claims        referenceTable[referenceClaim]
	spillState
	billingState
	// writes and restores are empty before op.Version3. restores is replaced, never modified.
	writes   recentTable[writeGroup]
	restores []restore
	// appliedWrites and refusedWrites are empty before op.Version4.
	appliedWrites recentTable[appliedGroup]
	refusedWrites recentTable[refusal]
	// earlierAccountCount is the number of accounts at the upgrade to op.Version4.
	earlierAccountCount uint32
	sessions            table[session]
	// sessionNames has the Number of each session that its client named, or 0. It
	// is indexed like sessions, and may be shorter.
	sessionNames table[uint64]
	// endedSessions has the client-named sessions that have lost their row or were refused, from op.Version4. Its values are 0.
	endedSessions recentTable[uint8]
	// sessionTimeLimits is zero before op.Version5.
	sessionTimeLimits sessionTimeLimits
	// sessionCursor is the next session row to examine for reuse.
	sessionCursor uint32
	sessionIndex  sessionIndex
	assignments   table[assignmentRow]
	// assignmentCursor is the next assignment row to examine for reuse.
	assignmentCursor uint32
	// survivors is empty before op.Version5.
	survivors survivorSet
	// counterparts is indexed by shard, and includes this one.
	counterparts []counterpart
}

// NewShard returns the empty shard id of a cluster of shardCount shards. It
// panics unless id < shardCount <= MaxShardCount.
func NewShard(id, shardCount uint16) *Shard {
	if id >= shardCount || shardCount > MaxShardCount {
		panic(fmt.Sprintf("ledger: shard %d of %d is invalid; the maximum count is %d", id, shardCount, MaxShardCount))
	}
	return &Shard{state: newState(id, shardCount)}
}

func newState(id, shardCount uint16) state {
	s := state{id: id, shardCount: shardCount, version: op.Version1, policy: DefaultPolicy(), counterparts: make([]counterpart, shardCount)}
	s.epochSealDelay = s.policy.sealDelay()
	s.rebuildSessionIndex()
	for index := range s.counterparts {
		s.counterparts[index].issued = []issuedChains{newIssuedChains(0)}
	}
	return s
}

// Reset replaces the state with that of a new shard.
func (s *Shard) Reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceState(new(newState(s.id, s.shardCount)))
	s.publishRestores()
}

// Status summarizes a shard.
type Status struct {
	Version    uint16
	Generation uint16
	// Period is the open billing period.
	Period uint32
	// EntryCount is the number of entries that the shard has applied.
	EntryCount   uint64
	AccountCount int
	// OpenChainCount is the number of chains that this shard holds in escrow.
	OpenChainCount int
	// OutboxLength is the number of settlement items that are not acknowledged.
	OutboxLength int
	Totals       Totals
	Issuance     Issuance
	// NameRevision changes whenever a name may have, and ErasureCount with each op.Erase.
	NameRevision, ErasureCount uint64
	// PlainNamesEnd is the entry count up to which [StripTexts] may leave names in an entry.
	PlainNamesEnd uint64
	// CounterpartGenerations has the highest generation of each shard that this one has heard of.
	CounterpartGenerations []uint16 `json:"PeerGenerations"`
}

// Policy returns the current policy.
func (s *Shard) Policy() Policy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.policy
}

// Status returns the current status. It scans no table.
func (s *Shard) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := Status{
		Version: s.version, Generation: s.generation, Period: s.openPeriod(),
		EntryCount: s.entryCount, AccountCount: int(s.accounts.rowCount), Totals: s.totals, Issuance: s.readIssuance(),
		NameRevision: s.nameRevision, ErasureCount: s.erasureCount, PlainNamesEnd: s.plainNamesEnd,
	}
	for index := range s.counterparts {
		status.OpenChainCount += int(s.counterparts[index].openChainCount)
		status.OutboxLength += len(s.counterparts[index].outbox)
		status.CounterpartGenerations = append(status.CounterpartGenerations, s.counterparts[index].computeNewestGeneration())
	}
	return status
}
