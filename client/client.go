package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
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
// Its parts share the lock of its eventLoop. Unless a comment says otherwise, each
// unexported method of the package requires that lock.
type Client struct {
	environment
	connection connection
	swarm      swarm
	opener     opener
	earner     earner
	redeemer   redeemer
	spender    spender
	wallet     wallet
	// isReadingBalance is set while the request of RefreshBalance has no outcome.
	isReadingBalance bool
}

// environment is what all parts of a Client share.
type environment struct {
	eventLoop
	config Config
	// welcome.Account is known from the wallet or from the first login.
	welcome  Welcome
	requests requestQueue
	// hasCommitment is set by the first commitment.
	hasCommitment bool
	// times says when to send and to dial, given the result of findUrgency.
	times         timing.Schedule
	findUrgency   func() timing.Urgency
	hasFundedPair func() bool
	// balance is that of the most recent reply, if hasBalance is set.
	balance    Balance
	hasBalance bool
	// loginIssuedAt is the issue time of the token in the last Hello.
	loginIssuedAt time.Time
	// stats lacks the fields that the redeemer keeps.
	stats Stats
}

// New loads the wallet and starts to connect in the background. Calls that
// follow it at once share the frame of the login.
func New(config Config) (*Client, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	c := new(Client)
	env, now := &c.environment, time.Now()
	c.config = config
	env.times, env.findUrgency = timing.NewSchedule(rand.Uint64()), c.findUrgency
	env.hasFundedPair = c.opener.hasFundedPayer
	c.wallet = wallet{env: env, collectContents: c.collectWalletContents, storeLock: make(chan struct{}, 1)}
	contents, err := c.wallet.open()
	if err != nil {
		return nil, err
	}
	c.welcome.Account = contents.account
	c.swarm = swarm{env: env, tickets: ticketRenewer{env: env}}
	c.connection = connection{env: env, host: c, gateways: gatewayList{configuredAddress: config.Address, seed: rand.Uint64()}}
	c.redeemer = newRedeemer(env, &c.wallet)
	c.redeemer.addStoredClaims(contents.claims, contents.account, now)
	c.opener = opener{env: env, redeemer: &c.redeemer, swarm: &c.swarm, namesNextSession: true}
	c.earner = earner{env: env, redeemer: &c.redeemer, swarm: &c.swarm, firstHandle: *newHandleState(now)}
	c.earner.handles = append(c.earner.handlesStorage[:0], &c.earner.firstHandle)
	c.spender = spender{env: env, connection: &c.connection, wallet: &c.wallet, pending: contents.pendingSpend}
	c.startLoop(c.findDeadline, c.runDueWork)
	go c.connection.maintainLink()
	return c, nil
}

func (c *Client) collectWalletContents() walletContents {
	return walletContents{account: c.welcome.Account, pendingSpend: c.spender.pending, claims: c.redeemer.listStoredClaims()}
}

// findDeadline returns when runDueWork next has work, or zero.
func (c *Client) findDeadline(now time.Time) time.Time {
	return findEarliest(
		c.connection.findDeadline(now), c.earner.findDeadline(), c.earner.findBrokenPairDeadline(),
		c.wallet.findDeadline(), c.swarm.findHeldReplyDeadline(),
	)
}

func (c *Client) runDueWork(now time.Time) {
	c.earner.rotateHandles(now)
	c.earner.finalizeBrokenPairs(now)
	c.wallet.startDueSave(now)
	c.swarm.deliverHeldReply(now)
	c.connection.checkLink(now)
	c.connection.sendDueFrame(now)
}

// WaitConnected waits for a login. It returns early if a gateway refuses the
// login permanently, although the client continues to try.
func (c *Client) WaitConnected(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.connection.waitForLogin(ctx)
}

// Connected reports whether the client is logged in to a gateway.
func (c *Client) Connected() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.connection.isLoggedIn()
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
// tokens stay in the wallet for the next process. Like Flush, it reports ErrEarningsLost and
// ErrEarningsUnknown, the latter also for tokens that it cannot save. It waits for a slow
// store for 3 s after the end of ctx.
func (c *Client) Close(ctx context.Context) error {
	c.mutex.Lock()
	now := time.Now()
	c.suspended = false
	c.closePairs(now, false)
	if !c.redeemer.isEmpty() {
		c.applyEvent(timing.Closing{IsConnected: c.connection.isLoggedIn()}, now)
	}
	c.schedule(now)
	err := c.connection.waitUntil(ctx, c.isDrained)
	c.stop(ErrClosed)
	c.mutex.Unlock()
	var isSaved atomic.Bool
	storeErr := waitForStore(ctx, func() error {
		err := c.wallet.save()
		isSaved.Store(err == nil || errors.Is(err, ErrClosed))
		return errors.Join(err, c.wallet.close())
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isSaved.Load() {
		c.redeemer.dropUnsavedClaims(errors.New("the tokens are neither redeemed nor saved"))
	}
	return errors.Join(err, c.redeemer.takeLoss(), storeErr)
}

// isDrained reports whether Close has nothing left to wait for. Releases are not
// acknowledged, so they are not worth a reconnection.
func (c *Client) isDrained() bool {
	link := c.connection.link
	canRelease := link != nil && (link.writing || c.earner.retiring || len(c.swarm.releases) > 0 || !c.swarm.reportDeadline.IsZero())
	return c.redeemer.isEmpty() && !c.opener.openInFlight && !canRelease && !c.hasCallbacks()
}

// Abort stops the client as a crash would: it sends nothing more, and leaves the
// wallet as it was last saved. It waits only for a save in progress, for at most 3 s.
func (c *Client) Abort() {
	c.mutex.Lock()
	c.stop(ErrClosed)
	c.mutex.Unlock()
	if err := waitForStore(c.lifetime, c.wallet.close); err != nil {
		c.config.Logger.Warn("closing the wallet failed", "error", err)
	}
}

func (c *Client) stop(cause error) {
	c.stopLoop(cause)
	c.connection.dropLink(cause)
}
