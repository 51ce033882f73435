package gateway

import (
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/delivery"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxPendingRequests limits the requests of a connection that brokers and trackers have not answered.
	maxPendingRequests = 64
	// maxDeferredInputSize limits the input that waits for the check of a Hello.
	maxDeferredInputSize = 4 * protocol.MaxFrameSize
)

// hubOptions holds what the hub needs from its environment.
type hubOptions struct {
	settings   *config.GatewaySettings
	shardCount uint16
	metrics    *telemetry.Metrics
	// peerTicketKey signs each protocol.Ticket.
	peerTicketKey ed25519.PrivateKey
	// verifyLogin may block. The hub calls it without its mutex.
	verifyLogin func(token string) (login, *protocol.Error)
	// submitRequest has the contract of [router.Router.Submit].
	submitRequest func(shard uint16, account payword.AccountID, message protocol.RawMessage, tag uint64) *protocol.Error
	// scheduleFlush is called, with the mutex held, at the end of each update. The
	// I/O layer calls flushOutput then or soon after.
	scheduleFlush func()
	// readOccupancy, if not nil, returns the share of the connection limit that is in use.
	readOccupancy func() float64
	// holdTime is how long output may wait for other replies to the same viewer. If
	// it is not 0, the I/O layer repeats flushOutput while dirtyViewers is not empty.
	holdTime time.Duration
}

// hub is the message logic of a gateway. It performs no I/O of its own.
//
// One mutex guards all of its state, since a gateway at its open-file limit uses
// a small part of one core. Methods that take it say so; all others need it held.
// The lock order is the hub's mutex, then that of a link or of the router.
type hub struct {
	hubOptions

	mutex     sync.Mutex
	startTime time.Time
	// wallTime and now, the monotonic time since startTime, are read once per lock.
	wallTime time.Time
	now      time.Duration
	closed   bool
	// metadata is nil until a broker has been reached.
	metadata  *wire.Metadata
	hostState hoststate.State
	// rolloutPercent is that of metadata, or lower under an order in hostState.
	rolloutPercent uint8
	requestTimer   requestTimer
	viewers        viewerTable
	accounts       *budget.Table
	// frozenPages is keyed by wire.FrozenPage.Number.
	frozenPages       map[uint32]frozenPage
	trackers          trackerclient.Client
	lastTrackerChange trackerChange
	deliveries        delivery.Collector
	// releasedOpens holds the payees of each protocol.ReleaseOpen that the brokers have not answered.
	releasedOpens   map[requestKey][]protocol.PeerID
	joins           joinTable
	unsignedTickets []unsignedTicket
	// dirtyViewers holds every viewer with output, and may hold others.
	dirtyViewers []*viewer
	// dueViewers is reused between calls of writeOutputs.
	dueViewers  []*viewer
	freeBuffers [][]byte
	sweepCount  int
	// duePings holds, for each phase of the sweep, the viewers that may then need a Ping.
	duePings      [sweepsPerCycle][]*viewer
	prober        latencyProber
	closeCounters [closeCauseCount]prometheus.Counter
	// scratch is reused between requests.
	scratch []byte
}

// newHub returns a hub without viewers or trackers.
func newHub(options hubOptions) *hub {
	h := &hub{hubOptions: options, startTime: time.Now(), accounts: budget.NewTable(options.settings), viewers: viewerTable{route: drawRoute()}, trackers: trackerclient.New()}
	h.frozenPages = make(map[uint32]frozenPage)
	h.releasedOpens, h.joins.byRequestID = make(map[requestKey][]protocol.PeerID), make(map[uint32]*join)
	for cause, name := range closeCauseNames {
		h.closeCounters[cause] = h.metrics.Closes.WithLabelValues(name)
	}
	return h
}

// lock takes the mutex and reads the clock.
func (h *hub) lock() {
	h.mutex.Lock()
	h.wallTime = time.Now()
	h.now = h.wallTime.Sub(h.startTime)
	h.accounts.SetTime(h.now)
}

func (h *hub) unlock() { h.mutex.Unlock() }

// update takes the mutex, calls change, and has the resulting output sent.
func (h *hub) update(change func()) {
	h.lock()
	defer h.unlock()
	change()
	h.scheduleFlush()
}

// addViewer initializes v for a new connection. If the hub is closed, it closes v.
func (h *hub) addViewer(v *viewer, connection link) {
	*v = viewer{link: connection, lastReceivedAt: h.now, lastSentAt: h.now}
	h.viewers.addViewer(v)
	if h.closed {
		h.removeViewer(v, causeShutdown)
	}
}

// removeViewer closes the connection of v and discards its unsent output. It has
// no effect on a closed viewer.
func (h *hub) removeViewer(v *viewer, cause closeCause) {
	if v.closed {
		return
	}
	v.closed = true
	if v.isTimed {
		h.requestTimer.finishRequest(v)
	}
	h.releaseOutput(v)
	h.leaveSwarm(v)
	h.viewers.removeViewer(v)
	if v.account != nil {
		h.accounts.RemoveConnection(v.account)
	}
	h.closeCounters[cause].Inc()
	v.link.close(cause)
}

// rejectViewer sends refusal and closes the connection of v.
func (h *hub) rejectViewer(v *viewer, requestID uint32, refusal *protocol.Error) {
	h.sendRefusal(v, requestID, refusal)
	h.writeOutput(v)
	h.removeViewer(v, causeRefused)
}

// close disconnects all viewers, now and in future.
func (h *hub) close() {
	h.closed = true
	h.disconnectViewers()
}

func (h *hub) disconnectViewers() {
	for _, v := range h.viewers.slots {
		if v != nil {
			h.writeOutput(v)
			h.removeViewer(v, causeShutdown)
		}
	}
}

// receiveFrame handles the messages of one frame from v. It does not retain frame.
func (h *hub) receiveFrame(v *viewer, frame []byte) {
	h.metrics.ReceivedFrames.Inc()
	if v.account != nil {
		// Before the login, input does not postpone the timeout.
		v.lastReceivedAt, v.pinged, v.offeredAt, v.unansweredOfferCount = h.now, false, 0, 0
	}
	h.handleMessages(v, frame)
}

func (h *hub) handleMessages(v *viewer, input []byte) {
	for len(input) > 0 && h.chargeInput(v, budget.ParseCost) {
		message, rest, refusal := protocol.SplitMessage(input)
		switch {
		case refusal != nil:
			h.rejectViewer(v, 0, refusal)
		case !v.verifying:
			h.handleMessage(v, message)
		case len(v.deferredInput)+len(message) > maxDeferredInputSize:
			h.rejectViewer(v, 0, protocol.Errorf(protocol.CodeTooLarge, "more than %d bytes follow an unanswered Hello", maxDeferredInputSize))
		default:
			v.deferredInput = append(v.deferredInput, message...)
		}
		input = rest
	}
	if v.membership.Changed {
		h.syncMember(v)
	}
}

func (h *hub) handleMessage(v *viewer, message protocol.RawMessage) {
	h.metrics.Messages[message.Type()].Inc()
	var refusal *protocol.Error
	if v.account != nil {
		refusal = h.accounts.ChargeMessage(v.account, message)
	}
	switch {
	case refusal != nil:
	case message.Type() == protocol.TypeHello:
		refusal = h.handleHello(v, message)
	case v.account == nil:
		refusal = protocol.Errorf(protocol.CodeUnauthenticated, "the first message has type %d, expected Hello (%d)", message.Type(), protocol.TypeHello)
	case message.Type() == protocol.TypePong:
	case h.hasLoginExpired(v):
		refusal = protocol.NewError(protocol.CodeLoginExpired)
	case budget.IsLedgerRequest(message):
		refusal = h.forwardLedgerRequest(v, message)
	default:
		refusal = h.handleSwarmMessage(v, message)
	}
	if refusal != nil {
		h.refuseRequest(v, message.RequestID(), refusal)
	}
}

// refuseRequest sends refusal. It also ends a connection that has no login.
func (h *hub) refuseRequest(v *viewer, requestID uint32, refusal *protocol.Error) {
	if v.account == nil {
		h.rejectViewer(v, requestID, refusal)
	} else if h.chargeInput(v, budget.ReplyCost) {
		h.sendRefusal(v, requestID, refusal)
	}
}

func (h *hub) forwardLedgerRequest(v *viewer, message protocol.RawMessage) *protocol.Error {
	if refusal := v.checkPendingCount(); refusal != nil {
		return refusal
	}
	shard, refusal := wire.RouteRequest(message, v.account.ID, h.shardCount)
	if refusal == nil {
		refusal = h.submitRequest(shard, v.account.ID, message, uint64(v.peer))
	}
	if refusal == nil {
		h.beginRequest(v)
	}
	return refusal
}

// deliverReplies passes the brokers' replies to the viewers that are still
// connected. It takes the mutex.
func (h *hub) deliverReplies(replies []router.Reply) {
	h.update(func() {
		due := h.dueViewers[:0]
		for _, reply := range replies {
			h.viewers.prefetchViewer(protocol.PeerID(reply.Tag))
		}
		for _, reply := range replies {
			if reply.Tag == gatewayTag {
				h.handleJoinOpened(reply.Message)
				continue
			}
			if len(h.releasedOpens) > 0 {
				h.releaseOpened(protocol.PeerID(reply.Tag), reply.Message)
			}
			v := h.viewers.findViewer(protocol.PeerID(reply.Tag))
			if v == nil {
				continue
			}
			v.pendingCount--
			if reply.Message.Type() == protocol.TypeError && len(reply.Message.Body()) > 0 {
				h.metrics.CountRefusal(protocol.Code(reply.Message.Body()[0]))
			}
			h.commitOutput(v, append(h.beginOutput(v), reply.Message...))
			// The process is awake anyway, and a complete frame gains nothing from the
			// next tick. Its viewer's next request can then join the next batch window.
			if !v.awaitsReplies() {
				due = append(due, v)
			}
		}
		h.writeOutputs(due)
	})
}

// chargeInput charges for work that v has caused, and reports whether v is still open.
// Work that has been done cannot be refused, so an excess ends the connection.
func (h *hub) chargeInput(v *viewer, cost int) bool {
	var refusal *protocol.Error
	if v.account != nil {
		refusal = h.accounts.Charge(v.account, budget.InputResource, cost)
	} else if v.anonymousCost += int32(cost); v.anonymousCost > budget.AnonymousAllowance {
		refusal = protocol.Errorf(protocol.CodeTooLarge, "more than %d bytes of input precede the login", budget.AnonymousAllowance)
	}
	if refusal != nil && !v.closed {
		h.rejectViewer(v, 0, refusal)
	}
	return !v.closed
}
