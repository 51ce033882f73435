package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/sleep"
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
	// signals holds encoded messages for the next frame.
	signals [][]byte
}

type connectionState struct {
	// link is nil between connections.
	link *link
	// connectionErr is why the last attempt failed, or nil after a login.
	connectionErr error
	loginToken    string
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
	c.connectNotBefore = time.Now().Add(duration)
	c.dropLink(errDisconnectCalled)
}

func (c *Client) isLoggedIn() bool { return c.link != nil && c.link.loggedIn }

// maintainConnection connects and reads until the client stops. It acquires mutex.
func (c *Client) maintainConnection() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for failureCount := 0; !c.isStopped(); {
		if delay := time.Until(c.connectNotBefore); delay > 0 {
			c.sleep(delay)
			continue
		}
		if link := c.connect(failureCount); link != nil {
			c.readFrames(link)
			if link.loggedIn && time.Since(link.openedAt) >= stableConnectionAge {
				failureCount = 0
			}
		}
		c.dispatch()
		if err := c.connectionErr; !errors.Is(err, errDisconnectCalled) {
			c.config.Logger.Debug("no gateway connection", "error", err, "failure_count", failureCount)
			failureCount++
			var retryAfter time.Duration
			if refusal, ok := errors.AsType[*Error](err); ok {
				retryAfter = refusal.RetryAfter()
			}
			c.sleep(reconnectBackoff.drawDelay(failureCount, retryAfter))
		}
	}
}

// sleep releases mutex for duration, or until the client stops.
func (c *Client) sleep(duration time.Duration) {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	_ = sleep.For(c.lifetime, duration) // The caller checks isStopped.
}

// connect makes one round of attempts with mutex released. It returns the new
// link, or sets connectionErr.
func (c *Client) connect(failureCount int) *link {
	attempt := dialRound{
		config: &c.config, seed: c.gatewaySeed,
		avoidedAddress: c.avoidedAddress, failureCount: failureCount, loginToken: c.loginToken, pacer: c.dialPacer,
	}
	attempt.startLink = func(link *link) error { return c.startLink(link, attempt.loginToken) }
	c.mutex.Unlock()
	// A handshake needs a deep stack, which the long-lived reader should not keep.
	result := make(chan error)
	go func() { result <- attempt.dialGateway(c.lifetime) }()
	err := <-result
	c.mutex.Lock()

	c.loginToken, c.avoidedAddress, c.dialPacer = attempt.loginToken, "", attempt.pacer
	if err != nil {
		c.connectionErr = err
		return nil
	}
	c.dispatch()
	return attempt.link
}

// startLink installs link and sends its first frame, which may be what completes the
// connection. It returns an error if that fails. It acquires mutex.
func (c *Client) startLink(link *link, loginToken string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	link.openedAt, link.receivedAt, link.helloDue = now, now, true
	c.link, c.loginToken = link, loginToken
	if c.isStopped() || now.Before(c.connectNotBefore) {
		c.dropLink(errDisconnectCalled)
		return nil
	}
	c.announceAgain(now)
	c.tickets.recordConnection(now)
	if c.sendDueFrame(now); c.link != link && !c.isStopped() && !errors.Is(c.connectionErr, errDisconnectCalled) {
		return c.connectionErr
	}
	c.stats.Connections++
	return nil
}

// dialRound is one round of connection attempts. Its methods need no lock.
type dialRound struct {
	config         *Config
	avoidedAddress string
	seed           uint64
	failureCount   int
	pacer          dialPacer
	// loginToken is fetched if it is empty.
	loginToken string
	link       *link
	startLink  func(*link) error
}

func (r *dialRound) dialGateway(ctx context.Context) error {
	var err error
	if r.loginToken == "" {
		if r.loginToken, err = fetchLoginToken(ctx, r.config); err != nil {
			return err
		}
	}
	directory, err := callWithTimeout(ctx, r.config.Directory)
	if err != nil {
		return fmt.Errorf("client: directory: %w", err)
	}
	err = errors.New("client: the directory lists no gateway")
	for _, address := range r.selectAddresses(directory) {
		err = r.pacer.runAttempt(ctx, func(ctx context.Context) error {
			conn, err := r.config.Dialer.Dial(ctx, address)
			if err != nil {
				return err
			}
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			r.link = &link{conn: conn, address: address, directory: directory, minReplyTime: replyTimeout}
			return r.startLink(r.link)
		})
		if err == nil {
			return nil
		}
		err = fmt.Errorf("client: gateway %s: %w", address, err)
	}
	return err
}

// selectAddresses returns a random gateway and a few fallbacks. Consecutive
// failed rounds move through all fallbacks, so none dials the whole directory.
func (r *dialRound) selectAddresses(directory *Directory) []string {
	order := slices.Clone(directory.Gateways)
	rand.New(rand.NewPCG(r.seed, 0)).Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
	if index := slices.Index(order, r.avoidedAddress); index >= 0 {
		order = append(slices.Delete(order, index, index+1), r.avoidedAddress)
	}
	if len(order) <= 1+fallbacksPerRound {
		return order
	}
	selected, fallbacks := order[:1:1], order[1:]
	// The first failure is usually the loss of a connection, not a failed round.
	offset := max(r.failureCount-1, 0) * fallbacksPerRound
	for index := range fallbacksPerRound {
		selected = append(selected, fallbacks[(offset+index)%len(fallbacks)])
	}
	return selected
}

func callWithTimeout[Result any](ctx context.Context, call func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return call(ctx)
}

func fetchLoginToken(ctx context.Context, config *Config) (string, error) {
	token, err := callWithTimeout(ctx, config.Login)
	if err != nil {
		return "", fmt.Errorf("client: login: %w", err)
	}
	if len(token) > protocol.MaxLoginTokenSize {
		return "", protocol.Errorf(protocol.CodeTooLarge, "login token has %d bytes, maximum %d", len(token), protocol.MaxLoginTokenSize)
	}
	return token, nil
}

// refreshLogin fetches a new token in the background and sends it on the current
// connection.
func (c *Client) refreshLogin() {
	link := c.link
	if link.refreshingLogin {
		return
	}
	link.refreshingLogin, c.loginToken = true, ""
	go func() {
		token, err := fetchLoginToken(c.lifetime, &c.config)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.link != link {
			return
		}
		if err != nil {
			c.dropLink(err)
			return
		}
		c.loginToken, link.helloDue = token, true
		c.schedule(time.Now())
	}()
}

// findLinkDeadline returns when the silence of the gateway ends the link, or zero.
func (c *Client) findLinkDeadline() time.Time {
	if c.link == nil {
		return time.Time{}
	}
	if !c.link.loggedIn {
		return c.link.openedAt.Add(replyTimeout)
	}
	deadline := c.link.receivedAt.Add(protocol.IdleTimeout)
	if sentAt := c.findOldestAttempt(); !sentAt.IsZero() {
		deadline = findEarliest(deadline, sentAt.Add(replyTimeout))
	}
	return deadline
}

// findKeepAliveDeadline returns when an unanswered request forces a frame, or zero.
func (c *Client) findKeepAliveDeadline() time.Time {
	if c.findOldestAttempt().IsZero() {
		return time.Time{}
	}
	return c.link.sentAt.Add(keepAliveInterval)
}

// dropSilentLink ends the link if its deadline has passed.
func (c *Client) dropSilentLink(now time.Time) {
	if isDue(c.findLinkDeadline(), now) {
		c.dialPacer.recordTimeout()
		c.avoidedAddress = c.link.address
		c.dropLink(fmt.Errorf("client: gateway %s timed out", c.link.address))
	}
}

// checkLedgerReply notes the outcome of a ledger request, and returns an error
// if the gateway has not reached the ledger for too long.
func (c *Client) checkLedgerReply(refusal *Error, now time.Time) error {
	link := c.link
	switch {
	case refusal == nil || refusal.Reason != protocol.CodeUnavailable && refusal.Reason != CodeUnknown:
		link.outageDeadline, c.outageCount = time.Time{}, 0
	case link.outageDeadline.IsZero():
		link.outageDeadline = now.Add(outageBackoff.drawDelay(c.outageCount+1, 0))
	case now.After(link.outageDeadline) && len(link.directory.Gateways) > 1:
		c.outageCount++
		c.avoidedAddress = link.address
		return fmt.Errorf("client: gateway %s cannot reach the ledger: %w", link.address, refusal)
	}
	return nil
}

// dropLink closes the connection, if there is one, because of cause.
func (c *Client) dropLink(cause error) {
	link := c.link
	if link == nil {
		return
	}
	c.link, c.connectionErr = nil, cause
	_ = link.conn.Close() // The connection is discarded in either case.
	c.requeueRequests(time.Now())
	if link.loggedIn && !c.isStopped() {
		queueCallback(c, c.config.Handlers.Disconnected, cause)
	}
}
