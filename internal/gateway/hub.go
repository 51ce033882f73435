package gateway

import (
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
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
	metadata *wire.Metadata
	viewers  viewerTable
	accounts *budget.Table
	trackers trackerclient.Client

	outbox       outbox
	requestTimer requestTimer
	logins       authenticator
	access       accessPolicy
	swarms       swarmRegistrar
	searches     searcher
	signals      signalRelay
	joins        joinTable
	releases     releaser
	tickets      ticketIssuer
	sweeper      sweeper
	prober       latencyProber

	closeCounters [closeCauseCount]prometheus.Counter
}

// newHub returns a hub without viewers or trackers.
func newHub(options hubOptions) *hub {
	h := &hub{hubOptions: options, startTime: time.Now(), accounts: budget.NewTable(options.settings), viewers: viewerTable{route: drawRoute()}, trackers: trackerclient.New()}
	h.access = accessPolicy{hub: h, frozenPages: make(map[uint32]frozenPage)}
	h.joins = joinTable{hub: h, byRequestID: make(map[uint32]*join)}
	h.releases = releaser{hub: h, releasedOpens: make(map[requestKey][]protocol.PeerID)}
	h.outbox.hub, h.logins.hub, h.swarms.hub, h.searches.hub = h, h, h, h
	h.signals.hub, h.tickets.hub, h.sweeper.hub, h.prober.hub = h, h, h, h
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
	h.outbox.releaseOutput(v)
	h.swarms.leaveSwarm(v)
	h.viewers.removeViewer(v)
	if v.account != nil {
		h.accounts.RemoveConnection(v.account)
	}
	h.closeCounters[cause].Inc()
	v.link.close(cause)
}

// rejectViewer sends refusal and closes the connection of v.
func (h *hub) rejectViewer(v *viewer, requestID uint32, refusal *protocol.Error) {
	h.outbox.sendRefusal(v, requestID, refusal)
	h.outbox.writeOutput(v)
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
			h.outbox.writeOutput(v)
			h.removeViewer(v, causeShutdown)
		}
	}
}

func (h *hub) getOccupancy() float64 {
	if h.readOccupancy == nil {
		return 0
	}
	return h.readOccupancy()
}
