// Package hub is the message logic of a gateway. It performs no I/O: the owner of a socket
// pushes its bytes into a [WebSocket], which writes to a [Stream].
//
// dispatch.go passes each message to one part of the [Hub]. Each part has a file of its own.
package hub

import (
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/protocol/loginseal"
)

const (
	// maxPendingRequests limits the requests of a connection that brokers and trackers have not answered.
	maxPendingRequests = 64
	// maxDeferredInputSize limits the input that waits for the check of a Hello.
	maxDeferredInputSize = 4 * protocol.MaxFrameSize
)

// Options holds what the hub needs from its environment.
type Options struct {
	Settings   *config.GatewaySettings
	ShardCount uint16
	Metrics    *telemetry.Metrics
	// ICEServers are named in each Welcome.
	ICEServers []protocol.ICEServer
	// PeerTicketKey signs each protocol.Ticket.
	PeerTicketKey ed25519.PrivateKey
	// GatewayKeys open sealed logins.
	GatewayKeys []*loginseal.PrivateKey
	// ReadClock returns the time on which the brokers agree. The default is time.Now.
	ReadClock func() time.Time
	// VerifyLogin may block. The hub calls it without its mutex.
	VerifyLogin func(token string) (Login, *protocol.Error)
	// SubmitRequest has the contract of [router.Router.Submit].
	SubmitRequest func(shard uint16, account payword.AccountID, message protocol.RawMessage, tag uint64) *protocol.Error
	// ScheduleFlush is called, with the mutex held, at the end of each update. The
	// I/O layer calls FlushOutput then or soon after.
	ScheduleFlush func()
	// ReadOccupancy, if not nil, returns the share of the connection limit that logins use.
	ReadOccupancy func() float64
	// CountAudience, if not nil, returns the viewers of the host for each process that accepts connections.
	// The default is the number of the hub's own viewers.
	CountAudience func() int
	// FindArrivalDelay, if not nil, has the contract of [pacing.Windows.FindArrivalDelay].
	FindArrivalDelay func(arrivedAt time.Time) (delay, period time.Duration)
	// HoldTime is how long output may wait for other replies to the same viewer. If
	// it is not 0, the I/O layer repeats FlushOutput while HasOutput is true.
	HoldTime time.Duration
	// FrozenListTimeout is how long after the first metadata a ticket waits for the list of frozen accounts.
	// From then on, it is refused until the list arrives.
	FrozenListTimeout time.Duration
	// ReceiveFrozenPage, if not nil, takes each message of type wire.TypeFrozenPage. It must not take the mutex.
	ReceiveFrozenPage func(protocol.RawMessage) error
}

// Hub is the message logic of a gateway. It performs no I/O of its own.
//
// One mutex guards all of its state, since a gateway at its open-file limit uses
// a small part of one core. Methods that take it say so; all others need it held.
// The lock order is the hub's mutex, then that of a link or of the router.
type Hub struct {
	Options

	mutex     sync.Mutex
	startTime time.Time
	// wallTime and now, the monotonic time since startTime, are read once per lock.
	wallTime time.Time
	now      time.Duration
	closed   bool
	// metadata is nil until a broker has been reached.
	metadata *wire.Metadata
	viewers  viewerTable
	Accounts *budget.Table
	trackers trackerclient.Client

	outbox       outbox
	requestTimer requestTimer
	logins       authenticator
	sealedLogins sealedLogins
	access       accessPolicy
	swarms       swarmRegistrar
	reports      *reportCollector
	searches     searcher
	signals      signalRelay
	joins        joinTable
	surge        surgePacer
	releases     releaser
	tickets      ticketIssuer
	sweeper      sweeper
	prober       latencyProber
	backpressure backpressure

	closeCounters [closeCauseCount]prometheus.Counter
}

// New returns a hub without viewers or trackers.
func New(options Options) *Hub {
	if options.ReadClock == nil {
		options.ReadClock = time.Now
	}
	h := &Hub{Options: options, startTime: time.Now(), Accounts: budget.NewTable(options.Settings), viewers: viewerTable{route: drawRoute()}}
	h.trackers = trackerclient.New(trackedAudience{h})
	h.access = accessPolicy{hub: h, localities: new(locality.Table), frozenLists: make(map[uint16][]payword.AccountID)}
	h.joins = joinTable{hub: h, byRequestID: make(map[uint32]*join)}
	h.releases = releaser{hub: h, releasedOpens: make(map[requestKey][]protocol.PeerID)}
	h.outbox.hub, h.logins.hub, h.swarms.hub, h.searches.hub, h.backpressure.hub = h, h, h, h, h
	h.signals.hub, h.tickets.hub, h.sweeper.hub, h.prober.hub = h, h, h, h
	h.sealedLogins.hub = h
	h.reports = newReportCollector(h)
	for cause, name := range closeCauseNames {
		h.closeCounters[cause] = h.Metrics.Closes.WithLabelValues(name)
	}
	return h
}

// Lock takes the mutex and reads the clocks.
func (h *Hub) Lock() {
	h.mutex.Lock()
	h.wallTime = h.ReadClock()
	h.now = time.Since(h.startTime)
	h.Accounts.SetTime(h.now)
}

// Unlock releases the mutex.
func (h *Hub) Unlock() { h.mutex.Unlock() }

// Update takes the mutex, calls change, and has the resulting output sent.
func (h *Hub) Update(change func()) {
	h.Lock()
	defer h.Unlock()
	change()
	h.ScheduleFlush()
}

// addViewer initializes v for a new connection. If the hub is closed, it closes v.
func (h *Hub) addViewer(v *viewer, connection link) {
	*v = viewer{link: connection, connectedAt: h.now, lastReceivedAt: h.now, lastSentAt: h.now}
	h.viewers.addViewer(v)
	h.surge.recordArrival(h.now)
	if h.closed {
		h.removeViewer(v, causeShutdown)
	}
}

// removeViewer closes the connection of v and discards its unsent output. It has
// no effect on a closed viewer.
func (h *Hub) removeViewer(v *viewer, cause CloseCause) {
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
	h.surge.recordDeparture(v.connectedAt, h.now)
	h.prober.cancelProbe(v)
	if v.unproven != nil {
		h.sealedLogins.endLogin(v)
	} else if v.account != nil {
		h.Accounts.RemoveConnection(v.account)
	}
	h.closeCounters[cause].Inc()
	v.link.close(cause)
}

// rejectViewer sends refusal and closes the connection of v.
func (h *Hub) rejectViewer(v *viewer, requestID uint32, refusal *protocol.Error) {
	h.outbox.sendRefusal(v, requestID, refusal)
	h.outbox.writeOutput(v)
	h.removeViewer(v, causeRefused)
}

// Close disconnects all viewers, now and in future.
func (h *Hub) Close() {
	h.closed = true
	h.disconnectViewers()
}

func (h *Hub) disconnectViewers() {
	for _, v := range h.viewers.slots {
		if v != nil {
			h.disconnectViewer(v)
		}
	}
}

func (h *Hub) getOccupancy() float64 {
	if h.ReadOccupancy == nil {
		return 0
	}
	return h.ReadOccupancy()
}

func (h *Hub) countAudience() int {
	if h.CountAudience == nil {
		return h.CountViewers()
	}
	return h.CountAudience()
}

// IsClosed reports whether Close has been called.
func (h *Hub) IsClosed() bool { return h.closed }

// CountViewers returns the number of open WebSockets.
func (h *Hub) CountViewers() int { return h.viewers.countViewers() }
