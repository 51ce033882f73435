package peer

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ErrConnectionInUse is returned by New while another open Peer uses Config.Connection.
var ErrConnectionInUse = errors.New("another peer uses the connection; close it first")

// Connection is an app's gateway connection and wallet. It serves one Peer at a time, so
// the next title needs no handshake and no login. It is safe for concurrent use.
type Connection struct {
	client  *client.Client
	keyPair *peerwire.KeyPair
	uplink  Uplink
	kept    keptPairs

	// mutex guards the fields below. It is acquired before the mutex of peer.
	mutex sync.Mutex
	// peer is nil between titles, and detached is signalled when it becomes so.
	peer     *Peer
	detached sync.Cond
	// welcome and ticket are the last ones received, or nil.
	welcome *client.Welcome
	ticket  *client.Ticket
	// connectedAt is the time of the first Welcome on the current link, or zero without one. A gateway repeats
	// the Welcome to all its viewers at once, which must not make them all query the STUN servers.
	connectedAt time.Time
	// usage is that of the last Peer, or nil.
	usage *clientUsage
	// mayRenewLogin is true while the login token is older than peer.
	mayRenewLogin bool
	// isRenewingLogin is true from a refused title until the next login.
	isRenewingLogin bool

	// earlierPeers have been handed over, oldest first. All but the last are closing.
	earlierPeers []*earlierPeer
	// inheritance is nil except between a HandOver and the next Peer. handOverTimer calls checkNextTitle.
	inheritance   *inheritance
	handOverTimer *time.Timer
	// nextSwarm is the argument of PrepareTitle until the client has it, and otherwise nil.
	nextSwarm *string
}

// Connect loads the wallet and starts to connect in the background. It sets the PeerKey
// and the Peers and Signal handlers of config. The caller must call Close.
func Connect(config client.Config) (*Connection, error) {
	keyPair, err := peerwire.GenerateKeyPair()
	if err != nil {
		return nil, err
	}
	c := &Connection{keyPair: keyPair}
	c.detached.L, config.PeerKey = &c.mutex, keyPair.Public
	handlers := &config.Handlers
	handlers.Peers = forwardToPeer(c, (*Peer).handleCandidates, nil)
	handlers.Signal = buildHandler(c, c.handleSignalLocked, nil)
	handlers.HandleChanged = buildHandler(c, c.broadcastHandleLocked, handlers.HandleChanged)
	handlers.Ticket = buildHandler(c, c.handleTicketLocked, handlers.Ticket)
	handlers.Connected = buildHandler(c, c.handleWelcomeLocked, handlers.Connected)
	handlers.Disconnected = buildHandler(c, c.handleDisconnectionLocked, handlers.Disconnected)
	handlers.Refused = buildHandler(c, c.handleRefusalLocked, handlers.Refused)
	if c.client, err = client.New(config); err != nil {
		return nil, err
	}
	return c, nil
}

// buildHandler returns a handler that calls handleLocked under the mutex, and then next unless that is nil.
func buildHandler[Event any](c *Connection, handleLocked, next func(Event)) func(Event) {
	return func(event Event) {
		c.mutex.Lock()
		handleLocked(event)
		c.mutex.Unlock()
		if next != nil {
			next(event)
		}
	}
}

func forwardToPeer[Event any](c *Connection, handle func(*Peer, Event), next func(Event)) func(Event) {
	return buildHandler(c, func(event Event) {
		if c.peer != nil {
			handle(c.peer, event)
		}
	}, next)
}

func (c *Connection) broadcastHandleLocked(handle payword.Handle) {
	for _, earlier := range c.earlierPeers {
		earlier.broadcastHandle(handle)
	}
	if c.peer != nil {
		c.peer.broadcastHandle(handle)
	}
}

func (c *Connection) handleWelcomeLocked(welcome client.Welcome) {
	for _, earlier := range c.earlierPeers {
		earlier.handleWelcome(welcome)
	}
	if c.connectedAt.IsZero() {
		c.connectedAt = time.Now()
	}
	if c.welcome = &welcome; c.peer != nil {
		c.configureTransportsLocked()
		if c.peer.handleWelcome(welcome); c.isRenewingLogin {
			c.peer.rejoinSwarm()
		}
	}
	c.isRenewingLogin = false
}

func (c *Connection) handleTicketLocked(ticket *client.Ticket) {
	if c.ticket = ticket; c.peer != nil && ticket.Ticket.Title == c.peer.credentials.swarmDigest {
		c.peer.handleTicket(ticket)
	}
	c.applyPolicyLocked(ticket.Ticket.Locality.Policy)
	c.prepareTitleLocked()
}

// handleRefusalLocked renews a login token that lists only the titles of earlier Peers.
func (c *Connection) handleRefusalLocked(refusal *client.Error) {
	if refusal.Reason == protocol.CodeForbidden && c.mayRenewLogin {
		c.mayRenewLogin, c.isRenewingLogin = false, true
		c.client.RenewLogin()
	}
}

// Client returns the gateway client, for balances and spending.
func (c *Connection) Client() *client.Client { return c.client }

// Suspend is [Peer.Suspend] for the current Peer, and [client.Client.Suspend] between titles.
func (c *Connection) Suspend() {
	c.applyToUser((*Peer).Suspend, func() {
		c.suspendEarlierPeers()
		c.client.Suspend()
	})
}

// Resume undoes Suspend. So does the start of a new Peer.
func (c *Connection) Resume() { c.applyToUser((*Peer).Resume, c.client.Resume) }

func (c *Connection) applyToUser(applyToPeer func(*Peer), applyToClient func()) {
	c.mutex.Lock()
	current := c.peer
	c.mutex.Unlock()
	if current != nil {
		applyToPeer(current)
	} else {
		applyToClient()
	}
}

// Close is [client.Client.Close]. Close the Peer first, or hand it over.
func (c *Connection) Close(ctx context.Context) error {
	c.closeEarlierPeers(ctx)
	return c.client.Close(ctx)
}

// attachPeer directs the client's events to p. It waits for a closing Peer to end its pairs.
func (c *Connection) attachPeer(p *Peer) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.peer != nil {
		if !c.peer.isClosed() {
			return ErrConnectionInUse
		}
		c.detached.Wait()
	}
	c.client.Resume()
	p.usage = &clientUsage{client: c.client}
	if c.usage != nil {
		p.usage.start = c.usage.stopCounting()
	}
	// A shared Connection has asked for its token before, even if no gateway has answered yet.
	c.peer, c.usage, c.mayRenewLogin = p, p.usage, !p.ownsConnection
	c.inheritLocked(p)
	if c.welcome != nil {
		c.configureTransportsLocked()
		p.handleWelcome(*c.welcome)
	}
	if c.ticket != nil {
		c.handleTicketLocked(c.ticket)
	}
	return nil
}

// detachPeer frees the Connection from p, which has no pair left, unless HandOver has done so.
func (c *Connection) detachPeer(p *Peer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.peer == p {
		c.peer = nil
	}
	c.detached.Broadcast()
}
