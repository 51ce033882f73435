// Package pipeline turns batches of requests into log entries and replies, for the shards that a broker leads.
//
// A request passes through these stages, each of which handles whole batches:
//
//	connection  reads batches from routers and queues them by shard
//	pipeline    cuts the queues into proposals, once per window
//	prepare     decodes, applies limits, verifies tags and tokens, builds the entry
//	replica     commits the entry and applies it to the ledger
//	reply       signs commitments and encodes the replies
//
// Nothing is signed or acknowledged before its entry is committed.
package pipeline

import (
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/settlement"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/protocol"
)

// Sizes are in bytes of requests.
const (
	// fullProposalSize is the size at which a shard's queue does not wait for the window.
	fullProposalSize = 256 << 10
	// maxProposalSize keeps an entry within the limits of the ledger and the log.
	maxProposalSize = 1 << 20
	// workUnitSize is the size of the proposals that one goroutine prepares or
	// answers together. Below it, waking another thread costs more than it saves.
	workUnitSize = 64 << 10
	// maxActiveSizePerCore limits the requests between the queues and their
	// replies to a few tens of milliseconds of work. Excess load therefore waits
	// in the queues, where its age is known and it can be refused by priority.
	maxActiveSizePerCore = 1 << 20
	maxActiveCoreCount   = 8
	maxQueuedSize        = 64 << 20

	maxActiveProposalsPerShard = 4
	// replyDelay is how long committed proposals wait for the others of their
	// round, with which they share signatures and writes.
	replyDelay = 8 * time.Millisecond
	// writeDelay is how long queued replies wait for the others of their round.
	writeDelay = 6 * time.Millisecond
	// drainTimeout limits the wait for the last replies when the broker stops.
	drainTimeout = time.Second
)

// Options holds the dependencies of a Pipeline.
type Options struct {
	Cluster       *config.Cluster
	BrokerID      uint16
	Logger        *slog.Logger
	Clock         *clusterclock.Clock
	Settings      *settings.Store
	Tracker       *tracker.Service
	AdminVerifier *auth.Verifier
	// Node may be set later, but before the first call of ServeBatches or EnqueueMaintenance.
	Node *replica.Node
	// GetSupportedVersion returns the highest ledger version that every member is known to support.
	GetSupportedVersion func() uint16
}

// Pipeline schedules the work on batches. It has no goroutine of its own.
//
// A round cuts the queues of all shards at once, so that their entries share
// one fsync and one message per follower. Package pacing times the rounds, and a
// full queue is cut without waiting for one.
type Pipeline struct {
	Options
	metrics       *metrics
	delays        delayMeter
	shards        []*leaderState
	maxActiveSize int
	limits        *accountLimits
	roundTimer    *time.Timer
	replyTimer    *time.Timer
	writeTimer    *time.Timer
	proposalPool  freeList[proposal]
	workerPool    freeList[worker]

	// acceptsGateways is set once the first read of the settings has ended, with
	// or without success. Until then, gateways hold their requests, because the
	// broker would refuse opens.
	acceptsGateways atomic.Bool
	// offersTracker is set once the broker has caught up or leads a shard.
	offersTracker   atomic.Bool
	trackerRank     atomic.Uint32
	viewerRequestAt atomic.Int64 // from processStart to the last request of a viewer, or to New
	connectionMutex sync.Mutex
	connections     map[*connection]struct{}

	mutex  sync.Mutex
	queues []shardQueue
	// queuedSize is the sum of the sizes of queues.
	queuedSize int
	// activeSize is the size of the proposals that are not yet answered.
	activeSize int
	// uncommittedCount counts the active proposals that have no outcome yet.
	uncommittedCount int
	// committed holds the proposals that have an outcome and wait for replyTimer.
	committed     []*proposal
	committedSize int
	// recipients holds the connections that have replies and wait for writeTimer.
	recipients []*connection

	// windowDivisor is written with both connectionMutex and mutex held.
	windowDivisor  int
	roundScheduled bool
	rounds         pacing.RoundSchedule
	// nextShard is where the next cut begins, so that all shards share the active size.
	nextShard int
}

// leaderState is a shard with the state that only its leader keeps, in memory.
type leaderState struct {
	*shardstate.Shard
	retirements retirementTable
	// isHandover is true if the previous leader has handed the shard over.
	isHandover atomic.Bool
}

// shardQueue holds the work of one shard that is in no proposal yet.
type shardQueue struct {
	// batches is ordered by arrival.
	batches     []*inboundBatch
	size        int
	maintenance settlement.Maintenance
	// due is true if a round could not empty the queue.
	due         bool
	activeCount int
}

func (q *shardQueue) isEmpty() bool { return len(q.batches) == 0 && q.maintenance.IsEmpty() }

// New returns a pipeline for shards, which are indexed by ID.
func New(options Options, shards []*shardstate.Shard) *Pipeline {
	p := &Pipeline{
		Options: options, windowDivisor: 1, metrics: newMetrics(), connections: map[*connection]struct{}{},
		rounds: pacing.NewRoundSchedule(options.Cluster.Broker.BatchWindow), limits: newAccountLimits(options.Cluster.Broker),
		maxActiveSize: maxActiveSizePerCore * min(runtime.GOMAXPROCS(0), maxActiveCoreCount), queues: make([]shardQueue, len(shards)),
	}
	for _, s := range shards {
		p.shards = append(p.shards, &leaderState{Shard: s})
	}
	p.viewerRequestAt.Store(int64(time.Since(processStart)))
	p.proposalPool.create = func() *proposal { return newProposal(p) }
	p.workerPool.create = func() *worker { return newWorker(p) }
	p.roundTimer = pacing.NewStoppedTimer(p.runRound)
	p.replyTimer = pacing.NewStoppedTimer(p.answerCommitted)
	p.writeTimer = pacing.NewStoppedTimer(p.wakeWriters)
	return p
}

// enqueue takes ownership of batch, and answers it exactly once.
func (p *Pipeline) enqueue(batch *inboundBatch) {
	if !p.shards[batch.shard].IsServing() {
		batch.fail(protocol.CodeNotLeader)
		batch.release()
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := &p.queues[batch.shard]
	p.expireLocked(queue, batch.arrival)
	if p.queuedSize+len(batch.requests) > maxQueuedSize {
		batch.fail(protocol.CodeOverloaded)
		batch.release()
		return
	}
	p.rounds.RecordRequests(batch.arrival, batch.requestCount-batch.periodicCount)
	queue.batches = append(queue.batches, batch)
	queue.size += len(batch.requests)
	p.queuedSize += len(batch.requests)
	if queue.size >= fullProposalSize && p.canCutLocked(queue) {
		go p.propose([]*proposal{p.cutLocked(batch.shard)})
	}
	if queue.isEmpty() {
		return
	}
	p.scheduleRoundLocked()
	if batch.isUrgent && p.rounds.StartJoinRound(batch.arrival) {
		p.roundTimer.Reset(0)
	}
}

// EnqueueMaintenance adds the broker's own operations to the next entry of shard.
func (p *Pipeline) EnqueueMaintenance(shard uint16, work settlement.Maintenance) {
	work.IsUnreachable = !p.isReachableByViewers(time.Now())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queues[shard].maintenance = work
	p.scheduleRoundLocked()
}

// expireLocked refuses the batches that are too old for any priority.
func (p *Pipeline) expireLocked(queue *shardQueue, now time.Time) {
	for len(queue.batches) > 0 && now.Sub(queue.batches[0].arrival) > maxQueueDelay {
		batch := p.popLocked(queue)
		batch.fail(protocol.CodeOverloaded)
		batch.release()
	}
}

func (p *Pipeline) popLocked(queue *shardQueue) *inboundBatch {
	batch := queue.batches[0]
	queue.batches[0], queue.batches = nil, queue.batches[1:]
	queue.size -= len(batch.requests)
	p.queuedSize -= len(batch.requests)
	return batch
}

func (p *Pipeline) scheduleRoundLocked() {
	if !p.roundScheduled {
		p.roundScheduled = true
		p.roundTimer.Reset(p.rounds.FindDelay(time.Now()))
	}
}

func (p *Pipeline) runRound() {
	p.mutex.Lock()
	p.roundScheduled = false
	now := time.Now()
	for shard := range p.queues {
		p.expireLocked(&p.queues[shard], now)
		p.queues[shard].due = !p.queues[shard].isEmpty()
	}
	proposals := p.cutDueLocked()
	p.mutex.Unlock()
	p.propose(proposals)
}

func (p *Pipeline) canCutLocked(queue *shardQueue) bool {
	return queue.activeCount < maxActiveProposalsPerShard && p.activeSize < p.maxActiveSize
}

// cutDueLocked cuts each due or full queue that the limits allow.
func (p *Pipeline) cutDueLocked() (proposals []*proposal) {
	first := p.nextShard
	for offset := range p.queues {
		shard := (first + offset) % len(p.queues)
		if queue := &p.queues[shard]; !queue.isEmpty() && (queue.due || queue.size >= fullProposalSize) && p.canCutLocked(queue) {
			proposals = append(proposals, p.cutLocked(uint16(shard)))
			p.nextShard = shard + 1
		}
	}
	return proposals
}

// cutLocked moves the oldest work of a shard's queue to a new active proposal.
func (p *Pipeline) cutLocked(shard uint16) *proposal {
	queue := &p.queues[shard]
	next := p.proposalPool.take()
	next.shard, next.maintenance, queue.maintenance = p.shards[shard], queue.maintenance, settlement.Maintenance{}
	for len(queue.batches) > 0 && next.size+len(queue.batches[0].requests) <= maxProposalSize {
		batch := p.popLocked(queue)
		next.batches = append(next.batches, batch)
		next.size += len(batch.requests)
	}
	queue.due = !queue.isEmpty()
	queue.activeCount++
	p.activeSize += next.size
	p.uncommittedCount++
	return next
}

// needsOwnGoroutine reports whether proposals of size should be handled separately from the
// rest of their round. With one thread, that only adds signatures and goroutines.
func needsOwnGoroutine(size int) bool {
	return size >= fullProposalSize || size >= workUnitSize && runtime.GOMAXPROCS(0) > 1
}

// propose prepares proposals in parallel, in groups of about workUnitSize. It then
// submits them together, so that they share one sync and one frame per follower.
func (p *Pipeline) propose(proposals []*proposal) {
	var units sync.WaitGroup
	start, size := 0, 0
	for index, next := range proposals {
		size += next.size
		if unit := proposals[start : index+1]; index == len(proposals)-1 {
			p.prepare(unit)
		} else if needsOwnGoroutine(size) {
			units.Go(func() { p.prepare(unit) })
			start, size = index+1, 0
		}
	}
	units.Wait()
	for _, next := range proposals {
		next.submit()
	}
}

func (p *Pipeline) prepare(proposals []*proposal) {
	w := p.workerPool.take()
	defer p.workerPool.release(w)
	now := time.Now()
	for _, next := range proposals {
		next.decode(p.limits, now)
	}
	w.verifyRedemptions(proposals, p.limits, now)
	for _, next := range proposals {
		next.buildEntry()
	}
}

// complete schedules the replies of a proposal that has its outcome. It does not block.
func (p *Pipeline) complete(next *proposal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.uncommittedCount--
	p.committed = append(p.committed, next)
	p.committedSize += next.size
	if p.uncommittedCount == 0 || needsOwnGoroutine(p.committedSize) {
		p.replyTimer.Stop()
		go p.answer(p.takeCommittedLocked())
	} else if len(p.committed) == 1 {
		p.replyTimer.Reset(replyDelay / time.Duration(p.windowDivisor))
	}
}

func (p *Pipeline) takeCommittedLocked() []*proposal {
	committed := p.committed
	p.committed, p.committedSize = nil, 0
	return committed
}

func (p *Pipeline) answerCommitted() {
	p.mutex.Lock()
	committed := p.takeCommittedLocked()
	p.mutex.Unlock()
	p.answer(committed)
}

// answer sends the replies of proposals, and then cuts the queues that waited for them.
func (p *Pipeline) answer(proposals []*proposal) {
	w := p.workerPool.take()
	w.buildReplies(proposals)

	p.mutex.Lock()
	for _, answered := range proposals {
		p.queues[answered.shard.ID].activeCount--
		p.activeSize -= answered.size
	}
	p.addRecipientsLocked(w.recipients)
	next := p.cutDueLocked()
	p.mutex.Unlock()
	clear(w.recipients)
	w.recipients = w.recipients[:0]
	p.workerPool.release(w)
	for _, answered := range proposals {
		answered.reset()
		p.proposalPool.release(answered)
	}
	p.propose(next)
}

// addRecipientsLocked schedules the writes to recipients. Each router has batches
// in most proposals, so the writes wait until the whole round is answered.
func (p *Pipeline) addRecipientsLocked(recipients []*connection) {
	wasEmpty := len(p.recipients) == 0
	p.recipients = append(p.recipients, recipients...)
	if p.activeSize == 0 {
		p.writeTimer.Stop()
		p.wakeWritersLocked()
	} else if wasEmpty && len(recipients) > 0 {
		p.writeTimer.Reset(writeDelay / time.Duration(p.windowDivisor))
	}
}

func (p *Pipeline) wakeWriters() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wakeWritersLocked()
}

func (p *Pipeline) wakeWritersLocked() {
	for _, recipient := range p.recipients {
		recipient.wakeWriter()
	}
	clear(p.recipients)
	p.recipients = p.recipients[:0]
}

// MeasureBacklog returns the bytes of requests that are queued or active.
func (p *Pipeline) MeasureBacklog() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queuedSize + p.activeSize
}

// Drain waits until the accepted batches are answered.
func (p *Pipeline) Drain() {
	for deadline := time.Now().Add(drainTimeout); p.MeasureBacklog() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}
