package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// connectTimeout limits each of the directory fetch, the login and a first dial.
	connectTimeout = 8 * time.Second
	// keepAliveInterval is the longest time between the frames of a client that waits for a
	// reply. If the TCP reset of a crashed gateway is lost, such a frame triggers another.
	keepAliveInterval = 3 * time.Second
	// fallbacksPerRound limits the gateways that one round tries after the first.
	fallbacksPerRound = 3
	// stableConnectionAge is the age at which a connection resets the back-off.
	stableConnectionAge = 10 * time.Second
)

// reconnectBackoff spreads an audience that lost its gateways over 8 s.
var reconnectBackoff = backoff{initial: 500 * time.Millisecond, limit: 8 * time.Second}

// outageBackoff is how long a gateway may fail to reach the ledger before the
// client tries another: 10 to 40 s at first. It grows, since the ledger itself
// may be down, and then no gateway is better.
var outageBackoff = backoff{initial: 40 * time.Second, limit: 10 * time.Minute}

var errDisconnectCalled = errors.New("client: Disconnect was called")

// Dialer opens the WebSocket of the gateway at a host:port address. The Conn may put off
// the upgrade request until its first WriteFrame, in order to send that frame in it.
type Dialer interface {
	Dial(ctx context.Context, address string) (Conn, error)
}

// Conn carries frames. ReadFrame and WriteFrame each have one caller at a time.
type Conn interface {
	// ReadFrame returns the next frame, which the caller then owns.
	ReadFrame() ([]byte, error)
	// WriteFrame sends frame, and may modify it.
	WriteFrame(frame []byte) error
	// Close interrupts both without blocking.
	Close() error
}

// link is the state that ends with one connection.
type link struct {
	conn      Conn
	address   string
	directory *Directory
	openedAt  time.Time
	// receivedAt and sentAt are the times of the last frame in each direction.
	receivedAt, sentAt time.Time
	// acknowledgedAt is the time of the last TCP acknowledgement that a hostMonitor has reported.
	acknowledgedAt time.Time
	// minReplyTime is the shortest time from a request to its reply, and starts as replyTimeout.
	minReplyTime time.Duration
	// helloID is the request ID of the last Hello.
	helloID                     uint32
	helloDue, pongDue, loggedIn bool
	refreshingLogin             bool
	// writing is set while a frame is being written with mutex released.
	writing bool
	// outageDeadline is zero unless every ledger reply since some time has been
	// CodeUnavailable or CodeUnknown. The first such reply after it ends the link.
	outageDeadline time.Time
}

// connectionHost supplies the contents of frames, and receives what is not a reply.
type connectionHost interface {
	// handleNewLink runs before the first frame of each connection.
	handleNewLink(now time.Time)
	// findMessageDeadline returns when a message forces a frame, or zero.
	findMessageDeadline(now time.Time) time.Time
	// appendMessages appends the messages that have no reply, and starts the requests that join the frame.
	appendMessages(frame []byte, now time.Time) []byte
	// handleWelcome receives each login, with isRenewal if it replaces an expired one. An error ends the link.
	handleWelcome(welcome Welcome, isRenewal bool, now time.Time) error
	handleSignal(signal Signal, now time.Time)
}

// connection keeps one logged-in link to any gateway, and carries the requests over it.
type connection struct {
	env       *environment
	host      connectionHost
	dialPacer dialPacer
	// link is nil between connections.
	link *link
	// replacement is nil, except from the end of a silent link until its reader has noticed.
	replacement *link
	// lastErr is why the last attempt failed, or nil after a login.
	lastErr    error
	loginToken string
	// gatewaySeed fixes the order in which the client tries the gateways.
	gatewaySeed uint64
	// avoidedAddress is tried last in the next round.
	avoidedAddress string
	// outageCount is the number of links that an outageDeadline has ended since the
	// ledger last answered.
	outageCount int
	// connectNotBefore follows from Disconnect or from a gateway's retry time.
	connectNotBefore time.Time
}

// Disconnect simulates the loss of the service: it drops the connection and
// reconnects after duration. Pairs continue meanwhile.
func (c *Client) Disconnect(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connection.connectNotBefore = time.Now().Add(duration)
	c.connection.dropLink(errDisconnectCalled)
}

func (n *connection) isLoggedIn() bool { return n.link != nil && n.link.loggedIn }

// waitUntil is eventLoop.waitUntil, and names why there is no link if ctx ends.
func (n *connection) waitUntil(ctx context.Context, condition func() bool) error {
	err := n.env.waitUntil(ctx, condition)
	if err != nil && !n.env.isStopped() && n.lastErr != nil {
		return fmt.Errorf("%w (last connection error: %s)", err, n.lastErr.Error())
	}
	return err
}

func (n *connection) waitForLogin(ctx context.Context) error {
	var refusal *Error
	err := n.waitUntil(ctx, func() bool { return n.isLoggedIn() || errors.As(n.lastErr, &refusal) && !refusal.Reason.Retryable() })
	if err != nil || n.isLoggedIn() {
		return err
	}
	return n.lastErr
}

// maintainLink connects and reads until the client stops. It acquires mutex.
func (n *connection) maintainLink() {
	n.env.mutex.Lock()
	defer n.env.mutex.Unlock()
	for failureCount := 0; !n.env.isStopped(); {
		if delay := time.Until(n.connectNotBefore); delay > 0 {
			n.sleep(delay)
			continue
		}
		for link := n.connect(failureCount); link != nil; link = n.startReplacement() {
			n.readFrames(link)
			if link.loggedIn && time.Since(link.openedAt) >= stableConnectionAge {
				failureCount = 0
			}
		}
		n.env.dispatch()
		if err := n.lastErr; !errors.Is(err, errDisconnectCalled) {
			n.env.config.Logger.Debug("no gateway connection", "error", err, "failure_count", failureCount)
			failureCount++
			var retryAfter time.Duration
			if refusal, ok := errors.AsType[*Error](err); ok {
				retryAfter = refusal.RetryAfter()
			}
			n.sleep(reconnectBackoff.drawDelay(failureCount, retryAfter))
		}
	}
}

// sleep releases mutex for duration, or until the client stops.
func (n *connection) sleep(duration time.Duration) {
	n.env.mutex.Unlock()
	defer n.env.mutex.Lock()
	_ = sleep.For(n.env.lifetime, duration) // The caller checks isStopped.
}

// connect makes one round of attempts with mutex released. It returns the new
// link, or sets lastErr.
func (n *connection) connect(failureCount int) *link {
	attempt := dialRound{
		config: &n.env.config, seed: n.gatewaySeed,
		avoidedAddress: n.avoidedAddress, failureCount: failureCount, loginToken: n.loginToken, pacer: n.dialPacer,
	}
	attempt.startLink = func(link *link) error {
		n.env.mutex.Lock()
		defer n.env.mutex.Unlock()
		return n.startLinkLocked(link, attempt.loginToken)
	}
	n.env.mutex.Unlock()
	// A handshake needs a deep stack, which the long-lived reader should not keep.
	result := make(chan error)
	go func() { result <- attempt.dialGateway(n.env.lifetime) }()
	err := <-result
	n.env.mutex.Lock()

	n.loginToken, n.avoidedAddress, n.dialPacer = attempt.loginToken, "", attempt.pacer
	if err != nil {
		n.lastErr = err
		return nil
	}
	n.env.dispatch()
	return attempt.link
}

// startLinkLocked installs link and sends its first frame, which may be what completes the
// connection. It returns an error if that fails.
func (n *connection) startLinkLocked(link *link, loginToken string) error {
	now := time.Now()
	link.openedAt, link.receivedAt, link.helloDue = now, now, link.helloID == 0
	n.link, n.loginToken = link, loginToken
	if n.env.isStopped() || now.Before(n.connectNotBefore) {
		n.dropLink(errDisconnectCalled)
		return nil
	}
	n.host.handleNewLink(now)
	if n.sendDueFrame(now); n.link != link && !n.env.isStopped() && !errors.Is(n.lastErr, errDisconnectCalled) {
		return n.lastErr
	}
	n.env.stats.Connections++
	return nil
}

// refreshLogin fetches a new token in the background and sends it on the current
// connection.
func (n *connection) refreshLogin() {
	link := n.link
	if link.refreshingLogin {
		return
	}
	link.refreshingLogin, n.loginToken = true, ""
	go func() {
		token, err := fetchLoginToken(n.env.lifetime, &n.env.config)
		n.env.mutex.Lock()
		defer n.env.mutex.Unlock()
		if n.link != link {
			return
		}
		if err != nil {
			n.dropLink(err)
			return
		}
		n.loginToken, link.helloDue = token, true
		n.env.schedule(time.Now())
	}()
}

// findLinkDeadline returns when the silence of the gateway ends the link, or zero.
func (n *connection) findLinkDeadline() time.Time {
	if n.link == nil {
		return time.Time{}
	}
	if !n.link.loggedIn {
		return n.link.openedAt.Add(replyTimeout)
	}
	deadline := n.link.receivedAt.Add(protocol.IdleTimeout)
	if sentAt := n.env.requests.findOldestAttempt(); !sentAt.IsZero() {
		deadline = findEarliest(deadline, sentAt.Add(replyTimeout))
	}
	return deadline
}

// findKeepAliveDeadline returns when an unanswered request forces a frame, or zero.
func (n *connection) findKeepAliveDeadline() time.Time {
	if n.env.requests.findOldestAttempt().IsZero() {
		return time.Time{}
	}
	return n.link.sentAt.Add(keepAliveInterval)
}

// dropSilentLink ends the link if its deadline has passed, or tries to replace it earlier.
func (n *connection) dropSilentLink(now time.Time) {
	n.startDueReplacement(now)
	if isDue(n.findLinkDeadline(), now) {
		n.dialPacer.recordTimeout()
		n.avoidedAddress = n.link.address
		n.dropLink(fmt.Errorf("client: gateway %s timed out", n.link.address))
	}
}

// checkLedgerReply notes the outcome of a ledger request, and returns an error
// if the gateway has not reached the ledger for too long.
func (n *connection) checkLedgerReply(refusal *Error, now time.Time) error {
	link := n.link
	switch {
	case refusal == nil || refusal.Reason != protocol.CodeUnavailable && refusal.Reason != CodeUnknown:
		link.outageDeadline, n.outageCount = time.Time{}, 0
	case link.outageDeadline.IsZero():
		link.outageDeadline = now.Add(outageBackoff.drawDelay(n.outageCount+1, 0))
	case now.After(link.outageDeadline) && len(link.directory.Gateways) > 1:
		n.outageCount++
		n.avoidedAddress = link.address
		return fmt.Errorf("client: gateway %s cannot reach the ledger: %w", link.address, refusal)
	}
	return nil
}

// dropLink closes the connection, if there is one, because of cause.
func (n *connection) dropLink(cause error) {
	link := n.link
	if link == nil {
		return
	}
	n.link, n.lastErr = nil, cause
	_ = link.conn.Close() // The connection is discarded in either case.
	n.env.requests.requeueRequests(cause, time.Now())
	if link.loggedIn && !n.env.isStopped() {
		queueCallback(n.env, n.env.config.Handlers.Disconnected, cause)
	}
}
