package client

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// ExchangeInterval is the longest that deferred work waits for a frame. It is just below
// the silence after which a gateway sends Ping, which would cost a further frame.
const ExchangeInterval = 55 * time.Second

// deferredState is the work that joins the next frame, and forces one only ExchangeInterval
// after the last. Standby chains, ticket renewals and redemptions are deferred too.
type deferredState struct {
	// exchangeAt is when the periodic frame is due.
	exchangeAt time.Time
	// deferredCandidateCount is the argument of FindPeersLater, or 0.
	deferredCandidateCount int
	isReadingBalance       bool
}

// AdvanceExchange brings the next periodic frame forward to at. A load generator uses it to
// spread the periods of viewers that it starts together.
func (c *Client) AdvanceExchange(at time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.exchangeAt = findEarliest(c.exchangeAt, at)
	c.schedule(time.Now())
}

// FindPeersLater is FindPeers, but waits for a frame that leaves anyway, at most 55 s.
func (c *Client) FindPeersLater(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.deferredCandidateCount == 0 {
		c.deferredCandidateCount = max(count, 0)
		c.schedule(time.Now())
	}
}

// RefreshBalance reads the balance in the background, for LastBalance and the Observer.
func (c *Client) RefreshBalance() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isReadingBalance || c.closing {
		return
	}
	c.isReadingBalance = true
	now, balance := time.Now(), new(Balance)
	c.startRequest(now, &protocol.GetBalance{}, balance, func(timing Timing, refusal *Error) {
		if c.isReadingBalance = false; refusal == nil {
			c.recordBalance(BalanceEvent{Timing: timing, Balance: *balance, Read: true})
		}
	})
	c.schedule(now)
}

// findExchangeDeadline returns when deferred work forces a frame, or zero. redeemAt is the
// deadline of the next redemption.
func (c *Client) findExchangeDeadline(redeemAt time.Time) time.Time {
	hasWork := isDue(redeemAt, c.exchangeAt.Add(ExchangeInterval)) || c.deferredCandidateCount > 0 ||
		c.tickets.isRenewalDue(c.exchangeAt) || c.hasDeferredChain()
	if !hasWork || c.closing {
		return time.Time{}
	}
	return c.exchangeAt
}

// startDeferredWork adds the deferred requests to a frame that is being sent, and starts
// the next period.
func (c *Client) startDeferredWork(now time.Time) {
	c.tickets.startDueRenewal(now)
	if c.published.Title != "" {
		c.findPeers(c.deferredCandidateCount, now)
	}
	// Redemptions join a frame early in the measure that their reply is free.
	// journal/frame-coalescing.md has the measurements behind the thresholds.
	horizon := c.redeemer.maxTokenAge / 8
	if isOpening := c.startOpen(now); isDue(c.exchangeAt, now) {
		horizon = ExchangeInterval
	} else if isOpening {
		horizon = c.redeemer.maxTokenAge / 2
	}
	c.redeemer.startRedemptions(now, now.Add(horizon))
	c.deferredCandidateCount, c.exchangeAt = 0, now.Add(ExchangeInterval)
}
