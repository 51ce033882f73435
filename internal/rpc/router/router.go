// Package router is the batching client of the brokers. It keeps one connection
// to each broker, collects requests into one batch per shard, and sends each
// batch to the broker that serves the shard.
//
// Every accepted request receives exactly one reply within the timeout. The
// router sends a batch again only after a broker has stated that it had no
// effect. A batch that may have had an effect ends as protocol.CodeUnknown, so a
// refusal always means that nothing happened.
package router

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Defaults of Options.
const (
	DefaultTimeout        = 1400 * time.Millisecond
	DefaultMaxQueuedBytes = 32 << 20
)

// Options configures a Router.
type Options struct {
	ShardCount uint16
	// Addresses lists the brokers. SetAddresses changes the list.
	Addresses []string
	// Dial returns an authenticated connection to a broker.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Deliver receives the replies to Submit. It is called from the router's
	// goroutines, possibly concurrently, and never from inside Submit or Flush.
	// It must not block, and the replies are valid only until it returns.
	Deliver func(replies []Reply)
	// OnMetadata, if set, receives each newer revision of the metadata, in order. See findCurrentLocked for the one exception.
	OnMetadata func(*wire.Metadata)
	// OnDelayReport, if set, receives the reports of the brokers. It must not block.
	OnDelayReport func(wire.DelayReport)
	// HelloFlags are sent in the hello of each connection, such as wire.HelloPrivileged.
	HelloFlags byte
	// Trackers, if set, receives the tracker of each broker.
	Trackers TrackerHandler
	// FlushDelay is the longest time that a request waits for others to join
	// its batch. With 0, the caller must call Flush after Submit.
	FlushDelay time.Duration
	// Window is the cluster's batch window. Under load, Flush takes effect at the
	// next window, since a broker would hold the requests until then anyway.
	Window time.Duration
	// UsesSlowLane lets requests that are not urgent wait for a pacing.SlowLane. It
	// requires a FlushDelay of 0. SlowLanePhase is pacing.Windows.Phase.
	UsesSlowLane  bool
	SlowLanePhase int
	// Timeout limits the time from Submit to the reply.
	Timeout time.Duration
	// MaxQueuedBytes limits the size of all unanswered requests.
	MaxQueuedBytes int
	// ShedLoad holds, and after a second refuses, the requests that would only queue at a broker,
	// and lets those of joiners pass them. It suits a caller that cannot limit its own
	// concurrency, and that uses no admin token.
	ShedLoad bool
	Logger   *slog.Logger

	// followBrokers, if set, receives the broker list of each new metadata.
	followBrokers func(*Router, []wire.BrokerAddress)
	// resolveBroker implements Router.ResolveBroker.
	resolveBroker func(wire.BrokerAddress) config.Node
	// followRestore, if set, is called before each choice of the metadata.
	followRestore func(*Router)
}

// Reply is the answer to the request that was submitted with Tag. Message has
// the request ID of that request, and is a protocol.Error if the request failed.
type Reply struct {
	Tag     uint64
	Message protocol.RawMessage
}

// Router is safe for concurrent use.
type Router struct {
	options Options
	// lifetime ends at Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// sweepSignal wakes the goroutine that enforces deadlines.
	sweepSignal chan struct{}
	// flushTimer ends Options.FlushDelay, and sendTimer the wait for the window.
	flushTimer, sendTimer *time.Timer
	batchPool             sync.Pool
	isWithdrawn           atomic.Bool

	// metadataMutex orders the calls of OnMetadata. It is locked before mutex.
	metadataMutex sync.Mutex
	metadata      atomic.Pointer[wire.Metadata]

	mutex  sync.Mutex
	closed bool
	// orphanedSince belongs to findCurrentLocked.
	orphanedSince time.Time
	links         []*link
	shards        []shardState
	// Invariant: queuedBytes is the size of all batches that are open, held or in flight.
	queuedBytes int
	lastBatchID uint32
	lastClaim   uint64
	pacer       pacing.Pacer
	slowLane    pacing.SlowLane
	// openBytes is the size of the open batches.
	openBytes int
	// hasTrackerItems is true if a tracker may have items that wait for the window.
	hasTrackerItems bool
	// flushScheduled and sendScheduled are true while their timers run.
	flushScheduled, sendScheduled bool
	// isUrgentScheduled is true if sendTimer ends at the next window, for an urgent request.
	isUrgentScheduled bool
	// isWindowDue is true while requests that are due wait for the reply to a search.
	isWindowDue bool
	// lateSearchDeadline is the latest time at which a request that follows a late search still joins the
	// brokers' extra round in the middle of the window.
	lateSearchDeadline time.Time
	// sweeping is true while the deadline goroutine polls.
	sweeping bool
	// precedence is nil without Options.ShedLoad.
	precedence *precedenceTable
	// flushTimes holds the times of the last two calls of FlushWith, the earlier first.
	flushTimes [2]time.Time
}

// shardState holds the batches of one shard that no broker has.
type shardState struct {
	// open accepts further requests, or is nil.
	open *batch
	// held batches are complete and wait for a leader or for its limit, oldest first.
	held []*batch
}

func (s *shardState) hasUrgentRequest() bool { return s.open != nil && s.open.urgent }

// New starts a Router. It connects in the background.
func New(options Options) *Router {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, DefaultMaxQueuedBytes)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	r := &Router{
		options: options, pacer: pacing.NewRouterPacer(options.Window),
		sweepSignal: make(chan struct{}, 1), shards: make([]shardState, options.ShardCount),
	}
	if options.UsesSlowLane {
		r.slowLane.Windows = pacing.Windows{BatchWindow: options.Window, Phase: options.SlowLanePhase}
		r.options.HelloFlags |= wire.HelloDividesWindow
	}
	if options.ShedLoad {
		r.precedence = newPrecedenceTable()
	}
	r.lifetime, r.cancel = context.WithCancel(context.Background())
	r.flushTimer, r.sendTimer = pacing.NewStoppedTimer(r.Flush), pacing.NewStoppedTimer(r.sendAtWindow)
	r.SetAddresses(options.Addresses)
	r.goroutines.Go(r.enforceDeadlines)
	if options.followRestore != nil {
		r.goroutines.Go(r.pollMetadata)
	}
	if options.Trackers != nil {
		r.goroutines.Go(r.sendHeartbeats)
	}
	return r
}

// SetAddresses connects to new brokers and disconnects from those not listed.
func (r *Router) SetAddresses(addresses []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed {
		return
	}
	r.links = slices.DeleteFunc(r.links, func(l *link) bool {
		removed := !slices.Contains(addresses, l.address)
		if removed {
			l.cancel()
		}
		return removed
	})
	for _, address := range addresses {
		if !slices.ContainsFunc(r.links, func(l *link) bool { return l.address == address }) {
			r.links = append(r.links, r.startLink(address))
		}
	}
}

// Metadata returns the newest metadata that any broker has sent, or nil before
// the first. The value is immutable, and stays available while brokers are down.
func (r *Router) Metadata() *wire.Metadata { return r.metadata.Load() }

// CountServedShards returns the number of shards with a responsive leader.
func (r *Router) CountServedShards() int { return len(r.ListServedShards()) }

// ListServedShards returns the shards with a responsive leader, in ascending order.
func (r *Router) ListServedShards() (shards []uint16) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for shard := range r.options.ShardCount {
		if r.findLeaderLocked(shard) != nil {
			shards = append(shards, shard)
		}
	}
	return shards
}

// NewPollSchedule returns the schedule for a caller that polls while Backlog.Paced is true.
func (r *Router) NewPollSchedule() pacing.PollSchedule {
	return pacing.NewPollSchedule(r.options.Window)
}

// Backlog describes the unanswered requests.
type Backlog struct {
	Unanswered bool
	// Paced is true if requests leave only once in each window.
	Paced bool
	// Held is true if FlushWith has kept back requests that are due.
	Held bool
	// Urgent is true if a broker has a request that a joiner waits for.
	Urgent bool
	// NeedsNextWindow is true if an urgent request is unsent, or a batch waits for a leader or for its limit.
	NeedsNextWindow bool
	// LongestWait is the longest time for which a broker has had a request.
	LongestWait time.Duration
}

// InspectBacklog returns the present Backlog.
func (r *Router) InspectBacklog() Backlog {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	backlog := Backlog{Unanswered: r.queuedBytes > 0, Paced: !r.pacer.IsLight(now), Held: r.isWindowDue}
	backlog.NeedsNextWindow = slices.ContainsFunc(r.shards, func(s shardState) bool { return s.hasUrgentRequest() || len(s.held) > 0 })
	for _, l := range r.links {
		for _, b := range l.inFlight {
			backlog.Urgent, backlog.LongestWait = backlog.Urgent || b.urgent, max(backlog.LongestWait, now.Sub(b.sentAt))
		}
	}
	return backlog
}

// Submit copies a request of account into the batch of shard. If it returns nil,
// Options.Deliver receives exactly one reply with tag. It never blocks.
func (r *Router) Submit(shard uint16, account payword.AccountID, message protocol.RawMessage, tag uint64) *protocol.Error {
	return r.enqueue(shard, account, message, recipient{tag: tag})
}

func (r *Router) enqueue(shard uint16, account payword.AccountID, message protocol.RawMessage, to recipient) *protocol.Error {
	if shard >= r.options.ShardCount {
		return protocol.Errorf(protocol.CodeInvalidArgument, "shard %d is not below the shard count %d", shard, r.options.ShardCount)
	}
	if refusal := message.CheckRequest(); refusal != nil {
		return refusal
	}
	size := len(account) + len(message)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed {
		return newFailure(protocol.CodeUnavailable)
	}
	state := &r.shards[shard]
	if r.queuedBytes+size > r.options.MaxQueuedBytes || r.isShedLocked(shard, message) {
		return newFailure(protocol.CodeOverloaded)
	}
	if state.open != nil && (!state.open.hasCapacity(size) || state.open.adminToken != to.getAdminToken()) {
		r.closeBatchLocked(shard)
		if leader := r.findLeaderLocked(shard); leader != nil {
			leader.sendHeldLocked()
		}
	}
	if state.open == nil {
		state.open = r.newBatchLocked(shard)
		r.addCredentialLocked(state.open, to.getAdminToken())
		r.startSweepingLocked()
		r.scheduleFlushLocked(false)
	}
	state.open.add(account, message, to)
	r.queuedBytes += size
	r.openBytes += size
	return nil
}

func (r *Router) scheduleFlushLocked(isUrgent bool) {
	if r.options.FlushDelay > 0 && !r.flushScheduled && (!r.sendScheduled || isUrgent) {
		r.flushScheduled = true
		r.flushTimer.Reset(r.options.FlushDelay)
	}
}

// closeBatchLocked moves the open batch of shard to the held ones.
func (r *Router) closeBatchLocked(shard uint16) {
	state := &r.shards[shard]
	wire.FinishPacket(state.open.packet, 0)
	r.openBytes -= state.open.requestBytes()
	r.pacer.RecordRequests(time.Now(), len(state.open.recipients)-state.open.periodicCount)
	state.held, state.open = append(state.held, state.open), nil
}

// findLeaderLocked returns the broker with the most recent claim to serve shard,
// or nil if there is none or that broker is unresponsive.
func (r *Router) findLeaderLocked(shard uint16) *link {
	var leader *link
	for _, l := range r.links {
		if l.claims[shard] != 0 && (leader == nil || l.claims[shard] > leader.claims[shard]) {
			leader = l
		}
	}
	if leader == nil || leader.suspected {
		return nil
	}
	return leader
}

// Close answers every outstanding request and disconnects.
func (r *Router) Close() {
	r.mutex.Lock()
	r.closed = true
	r.mutex.Unlock()
	r.cancel()
	r.goroutines.Wait()
	r.flushTimer.Stop()
	r.sendTimer.Stop()

	r.mutex.Lock()
	unsent := r.removeUnsentLocked(nil, func(*batch) bool { return true })
	r.mutex.Unlock()
	r.failBatches(unsent, protocol.CodeUnavailable)
}
