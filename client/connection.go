package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

var errDisconnectCalled = errors.New("client: Disconnect was called")

// Dialer opens the WebSocket of the gateway at a host:port address. The Conn may put off
// the upgrade request until its first WriteFrame.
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
	conn Conn
	// host is the one of address that a TLSDialer has reached, or empty.
	address, host           string
	openedAt, loginDeadline time.Time
	// receivedAt and sentAt are the times of the last frame in each direction.
	receivedAt, sentAt time.Time
	// earlyInput holds the messages that were read before the link was installed.
	earlyInput []byte
	// minReplyTime is the shortest time from a request to its reply, and starts as timing.ReplyTimeout.
	minReplyTime time.Duration
	// helloID is the request ID of the last Hello.
	helloID                     uint32
	helloDue, pongDue, loggedIn bool
	refreshingLogin             bool
	// writing is set while a frame is being written with mutex released.
	writing   bool
	outage    outage
	pollQuery pollQuery
}

// connectionHost supplies the contents of frames, and receives what is not a reply.
type connectionHost interface {
	// handleNewLink runs before the first frame of each connection.
	handleNewLink(now time.Time)
	// findMessageDeadline returns when a message forces a frame, or zero.
	findMessageDeadline(now time.Time) time.Time
	// canWaitForPoll reports whether the next frame would wait for the same poll at its gateway.
	canWaitForPoll() bool
	// findFrameCause returns why a frame is due. It precedes appendMessages.
	findFrameCause(now time.Time) FrameCause
	// appendMessages appends the messages that have no reply, and starts the requests that join the frame.
	appendMessages(frame []byte, now time.Time) []byte
	// handleWelcome receives each login, with isRenewal if it replaces an expired one. An error ends the link.
	handleWelcome(welcome Welcome, isRenewal bool, now time.Time) error
	handleSignal(signal Signal, now time.Time)
	// handleUnprovenLoss follows the end of a link whose gateway may not have received the Proof of its sealed login.
	handleUnprovenLoss(now time.Time)
}

// connection keeps one logged-in link to any gateway, and carries the requests over it.
type connection struct {
	env      *environment
	host     connectionHost
	gateways gatewayList
	replacer replacer
	failures failureLog
	// link is nil between connections.
	link *link
	// cancelDial and pendingDial are nil unless maintainLink is dialing.
	cancelDial  context.CancelFunc
	pendingDial *dialAttempt
	// loginFailoverAt is when that dial and its login count as failing, or zero.
	loginFailoverAt time.Time
	// lastErr is why the last attempt failed, or nil after a login.
	lastErr    error
	loginToken string
	// hadUnansweredFrame is set if the last link has ended with a request in flight.
	hadUnansweredFrame bool
	// hasSealFailed is set once a sealed login has got no Welcome. Later ones follow the upgrade.
	hasSealFailed bool
	// waiterCount is the number of calls in waitUrgently.
	waiterCount int
	// hasLoggedIn is set by the first login, and isAwaitingDial while maintainLink waits for findDialTime.
	hasLoggedIn, isAwaitingDial bool
}

// Disconnect simulates the loss of the service: it drops the connection and
// reconnects after duration. Pairs continue meanwhile. A later call replaces duration.
func (c *Client) Disconnect(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.applyEvent(timing.Disconnected{Duration: duration}, now)
	c.scheduleAt(now, now) // The timer wakes maintainLink.
	c.connection.dropLink(errDisconnectCalled)
	if cancel := c.connection.replacer.cancel; cancel != nil {
		cancel()
	}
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
	err := n.waitUrgently(ctx, func() bool { return n.isLoggedIn() || errors.As(n.lastErr, &refusal) && !refusal.Reason.Retryable() })
	if err != nil || n.isLoggedIn() {
		return err
	}
	return n.lastErr
}

// maintainLink connects and reads until the client stops. It acquires mutex.
func (n *connection) maintainLink() {
	n.env.mutex.Lock()
	defer n.env.mutex.Unlock()
	for !n.env.isStopped() {
		if n.waitForDialTime() != nil {
			return
		}
		failure := n.serveLinks()
		n.recordFailure(failure, time.Now())
		n.env.dispatch()
	}
}

// recordFailure notes why no link is left.
func (n *connection) recordFailure(failure dialFailure, now time.Time) {
	if errors.Is(failure.err, errDisconnectCalled) || n.env.isStopped() {
		return
	}
	n.failures.recordFailure(n.env, failure, now)
	if !failure.WasLoggedIn {
		n.env.applyEvent(timing.DialFailed{DialFailure: failure.DialFailure, AddressCount: n.gateways.countAddresses()}, now)
		return
	}
	n.env.applyEvent(timing.LinkLost{
		RetryAfter: failure.RetryAfter, IsUnavailable: failure.IsUnavailable, HasUnansweredFrame: n.hadUnansweredFrame,
	}, now)
}

func (n *connection) planDial() timing.DialPlan {
	return n.env.times.PlanDial(n.gateways.countAddresses())
}

func (n *connection) findDialTime() time.Time {
	return n.env.times.FindDialTime(n.env.findUrgency())
}

// findDialDeadline returns when the timer must wake maintainLink, or zero.
func (n *connection) findDialDeadline() time.Time {
	if !n.isAwaitingDial {
		return time.Time{}
	}
	return n.findDialTime()
}

// waitForDialTime releases mutex until a dial is due. It returns an error if the client stops.
func (n *connection) waitForDialTime() error {
	n.isAwaitingDial = true
	defer func() { n.isAwaitingDial = false }()
	n.env.schedule(time.Now())
	return n.env.waitUntil(n.env.lifetime, func() bool { return !n.findDialTime().After(time.Now()) })
}

// serveLinks dials, and reads the link and each of its replacements. It returns why none is left.
func (n *connection) serveLinks() dialFailure {
	attempt := &dialAttempt{tcpTimeout: n.planDial().TCPTimeout}
	var failure dialFailure
	for link := n.connect(attempt); ; {
		if link != nil {
			n.readFrames(link)
		}
		n.loginFailoverAt, failure = time.Time{}, attempt.describeFailure(n.lastErr, time.Now())
		if link != nil && link.loggedIn {
			failure.WasLoggedIn = true
			if time.Since(link.openedAt) >= timing.StableConnectionAge {
				n.env.applyEvent(timing.LinkProved{}, time.Now())
			}
		}
		if link = n.installReplacement(); link == nil {
			return failure
		}
	}
}

// sleep releases mutex for duration, or until isInterrupted holds or the client stops.
func (n *connection) sleep(duration time.Duration, isInterrupted func() bool) {
	ctx, cancel := context.WithTimeout(n.env.lifetime, duration)
	defer cancel()
	_ = n.env.waitUntil(ctx, isInterrupted) // The caller checks the state again.
}

// connect makes attempt with mutex released. It returns the new link, or sets lastErr.
func (n *connection) connect(attempt *dialAttempt) *link {
	err := n.prepareAttempt(n.env.lifetime, attempt, n.gateways.needsDirectory(n.planDial().SuspectsDirectory, time.Now()))
	if n.gateways.lastAddress = ""; err != nil {
		n.lastErr = err
		return nil
	}
	plan := n.planDial() // The directory may have changed the number of addresses.
	attempt.timeout = plan.Timeout
	ctx, cancel := context.WithTimeout(n.env.lifetime, attempt.timeout)
	defer cancel()
	n.cancelDial, n.pendingDial = cancel, attempt
	if plan.AllowsSpeculation {
		n.loginFailoverAt = attempt.startedAt.Add(loginFailoverDelay)
		n.env.scheduleAt(n.loginFailoverAt, attempt.startedAt)
	}
	opened, err := n.openLink(ctx, attempt, func(opened *link) error {
		n.env.mutex.Lock()
		defer n.env.mutex.Unlock()
		if err := ctx.Err(); err != nil {
			return err
		}
		opened.conn = n.wrapConn(opened.conn)
		return n.startLink(opened)
	})
	if n.cancelDial, n.pendingDial = nil, nil; err != nil {
		n.lastErr = err
	}
	return opened
}

// startLink installs link and sends its first frame, which may be what completes the
// connection. It returns an error if that fails.
func (n *connection) startLink(link *link) error {
	now := time.Now()
	link.openedAt, link.receivedAt, link.helloDue = now, now, link.helloID == 0
	n.link, n.gateways.lastAddress = link, link.address
	if n.env.isStopped() || now.Before(n.env.times.FindDialTime(timing.Awaited)) {
		n.dropLink(errDisconnectCalled)
		return nil
	}
	n.env.applyEvent(timing.RetriesRestarted{}, now)
	n.env.applyEvent(timing.PollTimed{}, now)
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
		return n.link.loginDeadline
	}
	return n.link.receivedAt.Add(protocol.CongestedIdleTimeout)
}

// checkLink tries to replace a failing link, and ends one that no gateway can still hold.
func (n *connection) checkLink(now time.Time) {
	n.startDueReplacement(now)
	if isDue(n.findLinkDeadline(), now) {
		n.dropLink(fmt.Errorf("client: gateway %s timed out", n.link.address))
	}
}

// dropLink closes the connection, if there is one, because of cause.
func (n *connection) dropLink(cause error) {
	link := n.link
	if link == nil {
		return
	}
	n.link, n.lastErr = nil, cause
	n.hadUnansweredFrame = !n.env.requests.findOldestAttempt().IsZero()
	_ = link.conn.Close() // The connection is discarded in either case.
	n.endSealedLogin(link, time.Now())
	n.env.requests.requeueRequests(cause, time.Now())
	if link.loggedIn && !n.env.isStopped() {
		queueCallback(n.env, n.env.config.Handlers.Disconnected, cause)
	}
}
