package client

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ExchangeInterval is the longest that deferred work waits for a frame. It is just below
// the silence after which a gateway sends Ping, which would cost a further frame.
// Searches, announcements, chains, releases, ticket renewals and redemptions can be deferred.
const ExchangeInterval = timing.Period

// reannounceSpread spreads the announcements of an audience whose sharing is enabled at once.
const reannounceSpread = 20 * time.Second

// scheduleRedemption sets the timer for a redemption that is due at deadline, and that the
// periodic frame may take earlier.
func (e *environment) scheduleRedemption(deadline, now time.Time) {
	if isDue(deadline, e.times.PeriodicAt().Add(ExchangeInterval)) {
		deadline = findEarliest(deadline, e.times.PeriodicAt())
	}
	e.scheduleAt(deadline, now)
}

// The next methods implement connectionHost: they combine the parts' work into frames.

func (c *Client) handleNewLink(now time.Time) { c.swarm.recordConnection(now) }

func (c *Client) handleWelcome(welcome Welcome, isRenewal bool, now time.Time) error {
	if account := c.welcome.Account; account != (payword.AccountID{}) && account != welcome.Account {
		// The ledger would refuse the tokens permanently, and the client drop them.
		err := fmt.Errorf("%w: wallet of %v, login of %v", ErrWalletAccount, account, welcome.Account)
		c.stop(err)
		return err
	}
	if c.connection.isLoggedIn() && welcome.PeersEnabled && (!c.welcome.PeersEnabled || isRenewal) {
		// The tracker may have refused the last announcement.
		c.swarm.announceAgain(now.Add(rand.N(reannounceSpread)))
	}
	if isRenewal {
		c.swarm.renewTickets(now)
	}
	c.welcome = welcome
	return nil
}

func (c *Client) handleSignal(signal Signal, now time.Time) {
	if signal.Kind != protocol.SignalRelease {
		queueCallback(&c.environment, c.config.Handlers.Signal, signal)
	} else if err := c.earner.acceptRelease(signal.Payload, signal.Account, now); err != nil {
		c.config.Logger.Debug("ignored a release", "payer", signal.Account, "error", err)
	}
}

func (c *Client) findMessageDeadline(now time.Time) time.Time {
	redeemAt := c.redeemer.findDeadline()
	return findEarliest(c.swarm.findDeadline(now), c.opener.findDeadline(), redeemAt, c.findExchangeDeadline(redeemAt))
}

func (c *Client) appendMessages(frame []byte, now time.Time) []byte {
	c.opener.releaseUnadopted(now)
	frame = c.swarm.appendMessages(frame, c.earner.getHandle().Nonce, now)
	c.startDeferredWork(now)
	return frame
}

// findExchangeDeadline returns when deferred work forces a frame, or zero. redeemAt is the
// deadline of the next redemption.
func (c *Client) findExchangeDeadline(redeemAt time.Time) time.Time {
	hasWork := isDue(redeemAt, c.times.PeriodicAt().Add(ExchangeInterval)) || c.swarm.hasDeferredWork() ||
		c.opener.hasDeferredChain() || len(c.opener.join.unadopted) > 0
	if !hasWork || c.closing {
		return time.Time{}
	}
	return c.times.PeriodicAt()
}

// startDeferredWork adds the deferred requests to a frame that is being sent, and starts
// the next period.
func (c *Client) startDeferredWork(now time.Time) {
	c.swarm.startDeferredRequests(now)
	c.opener.startOpen(now)
	// The frame takes the redemptions that are due within maxTokenAge/2, and replaces the periodic one.
	horizon := c.redeemer.maxTokenAge / 2
	if isDue(c.times.PeriodicAt(), now) {
		horizon = ExchangeInterval
	}
	c.redeemer.startRedemptions(now, now.Add(horizon))
	c.applyEvent(timing.FrameSent{}, now)
}
