package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// Errors of a Client.
var (
	ErrClosed       = errors.New("client: closed")
	ErrDisconnected = errors.New("client: no gateway is connected")
)

// Client is one viewer process of one account. It runs one goroutine, which
// connects and reads, and one timer, which sends frames and saves the wallet.
//
// Unless its comment says otherwise, an unexported method of Client, Payer or Payee
// requires mutex.
type Client struct {
	config Config
	// lifetime ends when the client stops; its cause is the reason.
	lifetime context.Context
	cancel   context.CancelCauseFunc

	mutex sync.Mutex
	timer *time.Timer
	// wakeAt is when timer fires, or zero.
	wakeAt time.Time
	// changed, if not nil, is closed at the next change of state.
	changed     chan struct{}
	callbacks   []func()
	dispatching bool
	// closing refuses new pairs and makes all pending work due.
	closing bool
	// suspended means that Resume may clear closing.
	suspended bool

	// welcome.Account is known from the wallet or from the first login.
	welcome    Welcome
	balance    Balance
	hasBalance bool
	// stats lacks the fields that the redeemer keeps.
	stats Stats

	connectionState
	congestionState
	requestState
	swarmState
	deferredState
	payingState
	moneyState
}

// New loads the wallet and starts to connect in the background. Calls that
// follow it at once share the frame of the login.
func New(config Config) (*Client, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	c := &Client{config: config}
	c.session = payword.NewClientSession()
	c.tickets = ticketKeeper{host: c, key: config.PeerKey, notify: func(ticket *Ticket) { queueCallback(c, c.config.Handlers.Ticket, ticket) }}
	c.gatewaySeed = rand.Uint64()
	if err := c.initializeMoney(time.Now()); err != nil {
		return nil, err
	}
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	c.timer = time.AfterFunc(time.Hour, c.runTimer)
	go c.maintainConnection()
	return c, nil
}

// WaitConnected waits for a login. It returns early if a gateway refuses the
// login permanently, although the client continues to try.
func (c *Client) WaitConnected(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var refusal *Error
	err := c.waitUntil(ctx, func() bool {
		return c.isLoggedIn() || errors.As(c.connectionErr, &refusal) && !refusal.Reason.Retryable()
	})
	if err != nil || c.isLoggedIn() {
		return err
	}
	return c.connectionErr
}

// Connected reports whether the client is logged in to a gateway.
func (c *Client) Connected() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isLoggedIn()
}

// Account returns the viewer's account ID. It may be zero before the first login.
func (c *Client) Account() payword.AccountID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.welcome.Account
}

// Parameters returns the cluster's settings, which are zero before the first login.
func (c *Client) Parameters() Parameters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.welcome.Parameters
}

// LastBalance returns the balance in the most recent reply, if there was one. It
// may be out of date; GetBalance never is.
func (c *Client) LastBalance() (Balance, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.balance, c.hasBalance
}

// Stats returns the client's counters. It remains valid after Close and Abort.
func (c *Client) Stats() Stats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stats := c.stats
	c.redeemer.fillStats(&stats)
	return stats
}

// Close closes every pair, redeems and finalizes all chains, saves the wallet
// and disconnects. If ctx ends first, Close returns its error, and the remaining
// tokens stay in the wallet for the next process. Like Flush, it reports ErrEarningsLost.
func (c *Client) Close(ctx context.Context) error {
	c.mutex.Lock()
	now := time.Now()
	c.suspended = false
	c.closePairs(now, false)
	c.schedule(now)
	err := errors.Join(c.waitUntil(ctx, c.isDrained), c.redeemer.takeLoss())
	c.stop(ErrClosed)
	c.mutex.Unlock()
	return errors.Join(err, c.wallet.save(), c.wallet.close())
}

// isDrained reports whether Close has nothing left to wait for. Releases are not
// acknowledged, so they are not worth a reconnection.
func (c *Client) isDrained() bool {
	canRelease := c.link != nil && (c.link.writing || c.earner.retiring || len(c.releases) > 0)
	return c.redeemer.isEmpty() && !c.openInFlight && !canRelease && !c.hasCallbacks()
}

// Abort stops the client as a crash would: it sends nothing more, and leaves the
// wallet as it was last saved. It waits only for a save in progress.
func (c *Client) Abort() {
	c.mutex.Lock()
	c.stop(ErrClosed)
	c.mutex.Unlock()
	if err := c.wallet.close(); err != nil {
		c.config.Logger.Warn("closing the wallet failed", "error", err)
	}
}

func (c *Client) stop(cause error) {
	c.cancel(cause)
	c.closing, c.suspended = true, false
	c.timer.Stop()
	c.dropLink(cause)
}

func (c *Client) isStopped() bool { return c.lifetime.Err() != nil }

// waitUntil releases mutex until condition holds, ctx ends or the client stops.
func (c *Client) waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if c.isStopped() {
			return context.Cause(c.lifetime)
		}
		if err := ctx.Err(); err != nil {
			if c.connectionErr != nil {
				return fmt.Errorf("%w (last connection error: %s)", err, c.connectionErr.Error())
			}
			return err
		}
		if c.changed == nil {
			c.changed = make(chan struct{})
		}
		changed := c.changed
		c.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-c.lifetime.Done():
		}
		c.mutex.Lock()
	}
	return nil
}

// queueCallback arranges the call of handler, which may be nil, with event.
func queueCallback[Event any](c *Client, handler func(Event), event Event) {
	if handler != nil {
		c.callbacks = append(c.callbacks, func() { handler(event) })
	}
}

func (c *Client) hasCallbacks() bool { return c.dispatching || len(c.callbacks) > 0 }

// dispatch ends each turn of the client's own goroutines. It runs the queued
// callbacks with mutex released, sets the timer and wakes the waiters.
func (c *Client) dispatch() {
	for !c.dispatching && len(c.callbacks) > 0 {
		callbacks := c.callbacks
		c.callbacks, c.dispatching = nil, true
		c.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
		}
		c.mutex.Lock()
		c.dispatching = false
	}
	c.schedule(time.Now())
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}
