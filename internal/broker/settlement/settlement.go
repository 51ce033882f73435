// Package settlement sends the results of closed chains from the shards of payees to those of
// payers, which refund the unused escrow.
package settlement

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// Interval is the usual delay of a refund. Each interval costs one
	// message for every pair of shards with closed chains.
	Interval = 500 * time.Millisecond
	// settlementLead lets the messages join the window that ends with their interval.
	settlementLead = 4 * time.Millisecond
	// tickInterval is the resolution of serving time.
	tickInterval = time.Second
	// A tick that is later than maxTickElapsed follows a pause of the process, and nothing shows for how much
	// of that time the shard has served. So it counts as pausedTickElapsed, which is the least that logs a tick.
	maxTickElapsed    = tickInterval + Interval
	pausedTickElapsed = time.Nanosecond
)

// A settlement message must fit a request; otherwise this does not compile.
const _ = uint(op.MaxPayloadSize - ledger.MaxSettlementSize)

// Maintenance holds the operations that a leader adds on its own. Losing them is
// harmless: a lost tick delays a seal, and a later acknowledgement covers a lost one.
type Maintenance struct {
	elapsed          time.Duration
	acknowledgements []acknowledgement
	// IsUnreachable keeps the elapsed time from counting as serving time, because no viewer could redeem in it.
	IsUnreachable bool
}

type acknowledgement struct {
	destination uint16
	cursor      ledger.Cursor
}

// IsEmpty reports whether m has no operation.
func (m *Maintenance) IsEmpty() bool { return m.elapsed == 0 }

// AppendOperations appends the acknowledgements and the tick to batch.
func (m *Maintenance) AppendOperations(batch *ledger.Batch) {
	for _, next := range m.acknowledgements {
		batch.Append(next.cursor.BuildAcknowledge(next.destination))
	}
	if m.IsUnreachable {
		batch.Append(&op.Tick{})
	} else if !m.IsEmpty() {
		batch.Append(&op.Tick{Elapsed: m.elapsed})
	}
}

// Settler carries the settlement messages of the shards that this broker serves,
// and advances their serving time. All its state is soft: a new leader starts
// from the acknowledgements in the log.
type Settler struct {
	// Router must be set before Run, and must pass its replies to HandleReplies.
	Router  *router.Router
	shards  []*shardstate.Shard
	enqueue func(shard uint16, work Maintenance)
	logger  *slog.Logger

	mutex   sync.Mutex
	sources []settlementSource
	payload []byte
	message []byte
}

// settlementSource is the state for one shard during one period of serving.
type settlementSource struct {
	// servingChanges identifies the period.
	servingChanges uint64
	lastTick       time.Time
	streams        []settlementStream
}

// settlementStream is the state for one destination.
type settlementStream struct {
	// cursor is the destination's most recent answer.
	cursor ledger.Cursor
	// unrecorded is true if cursor has not been passed to the log.
	unrecorded bool
	inFlight   bool
	// backlogged is true if the message in flight was cut short by its size limit.
	backlogged bool
}

// NewSettler returns a settler of shards. enqueue adds work to the next entry of a shard.
func NewSettler(shards []*shardstate.Shard, enqueue func(shard uint16, work Maintenance), logger *slog.Logger) *Settler {
	return &Settler{shards: shards, enqueue: enqueue, logger: logger, sources: make([]settlementSource, len(shards))}
}

// Run settles until ctx ends. Its messages join the rounds of the slow lane, which have an entry
// for every shard anyway.
func (s *Settler) Run(ctx context.Context, batchWindow time.Duration) {
	slowPeriod := pacing.Windows{BatchWindow: batchWindow}.GetSlowPeriod()
	for round := 1; sleep.For(ctx, pacing.FindPeriodicDelay(time.Now().Add(settlementLead), Interval, slowPeriod)) == nil; round++ {
		s.runRound(round%int(tickInterval/Interval) == 0)
		s.Router.Flush()
	}
}

func (s *Settler) runRound(tickDue bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for _, from := range s.shards {
		source, servingChanges := &s.sources[from.ID], from.GetServingChanges()
		if source.servingChanges != servingChanges {
			*source = settlementSource{servingChanges: servingChanges, lastTick: now}
			if servingChanges%2 == 1 {
				source.streams = make([]settlementStream, len(s.sources))
			}
		}
		for destination := range source.streams {
			s.sendLocked(from.ID, uint16(destination))
		}
		if tickDue && source.streams != nil && now.After(source.lastTick) {
			work := source.takeMaintenance(now)
			if work.elapsed == pausedTickElapsed {
				s.logger.Warn("tick is late and adds no serving time, which delays seals", "shard", from.ID)
			}
			s.enqueue(from.ID, work)
		}
	}
}

func (s *settlementSource) takeMaintenance(now time.Time) Maintenance {
	work := Maintenance{elapsed: now.Sub(s.lastTick)}
	if work.elapsed > maxTickElapsed {
		work.elapsed = pausedTickElapsed
	}
	s.lastTick = now
	for destination := range s.streams {
		if stream := &s.streams[destination]; stream.unrecorded {
			work.acknowledgements = append(work.acknowledgements, acknowledgement{uint16(destination), stream.cursor})
			stream.unrecorded = false
		}
	}
	return work
}

// sendLocked submits the next message of a stream, unless one is in flight.
func (s *Settler) sendLocked(from, destination uint16) {
	source := &s.sources[from]
	stream := &source.streams[destination]
	if from == destination || stream.inFlight {
		return
	}
	var itemCount int
	s.payload, itemCount = s.shards[from].Ledger.AppendSettlement(s.payload[:0], destination, stream.cursor)
	if itemCount == 0 {
		return
	}
	s.message = protocol.AppendMessage(s.message[:0], 1, &op.Request{Operation: &op.Deliver{Message: s.payload}})
	tag := source.servingChanges<<32 | uint64(from)<<16 | uint64(destination)
	stream.inFlight = s.Router.Submit(destination, payword.AccountID{}, s.message, tag) == nil
	stream.backlogged = len(s.payload) > ledger.MaxSettlementSize/2
}

// HandleReplies records the destinations' cursors. After a failure, the next
// round sends the same items again.
func (s *Settler) HandleReplies(replies []router.Reply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	submitted := false
	for _, reply := range replies {
		from, destination := uint16(reply.Tag>>16), uint16(reply.Tag)
		source := &s.sources[from]
		if uint32(source.servingChanges) != uint32(reply.Tag>>32) {
			continue
		}
		stream := &source.streams[destination]
		stream.inFlight = false
		var outcome op.Outcome
		if failure := reply.Message.Decode(&outcome); failure != nil {
			if !failure.Reason.Retryable() {
				s.logger.Error("settlement message refused", "source", from, "destination", destination, "error", failure)
			}
			continue
		}
		cursor := ledger.Cursor{Generation: outcome.Generation, Offset: outcome.Number}
		advanced := cursor != stream.cursor
		stream.cursor, stream.unrecorded = cursor, true
		if stream.backlogged && advanced {
			s.sendLocked(from, destination)
			submitted = true
		}
	}
	if submitted {
		s.Router.Flush()
	}
}
