package client

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// GetBalance returns a balance that includes every acknowledged write.
func (c *Client) GetBalance(ctx context.Context) (Balance, error) {
	var balance Balance
	timing, err := c.connection.call(ctx, &protocol.GetBalance{}, &balance, false)
	if err != nil {
		return Balance{}, err
	}
	c.lockAndRecordBalance(BalanceEvent{Timing: timing, Balance: balance, Read: true})
	return balance, nil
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
	c.requests.startRequest(now, &protocol.GetBalance{}, balance, func(timing Timing, refusal *Error) {
		if c.isReadingBalance = false; refusal == nil {
			c.recordBalance(BalanceEvent{Timing: timing, Balance: *balance, Read: true})
		}
	})
	c.schedule(now)
}

// LastBalance returns the balance in the most recent reply, if there was one. It
// may be out of date; GetBalance never is.
func (c *Client) LastBalance() (Balance, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.balance, c.hasBalance
}

// Funds is the most recent balance, in tokens at the current price.
type Funds struct {
	// IsKnown is false before the first reply of the ledger.
	IsKnown bool
	// AvailableTokens can fund new chains.
	AvailableTokens, EscrowTokens int64
}

// LastFunds returns what LastBalance allows the client to open.
func (c *Client) LastFunds() Funds {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeFunds()
}

func (e *environment) computeFunds() Funds {
	available, price := e.balance.Allowance+e.balance.Promo, int64(max(e.welcome.Parameters.Price, 1))
	if e.config.UseCash {
		available += e.balance.Cash
	}
	return Funds{IsKnown: e.hasBalance, AvailableTokens: available / price, EscrowTokens: e.balance.Escrow / price}
}

func (e *environment) recordBalance(event BalanceEvent) {
	e.balance, e.hasBalance = event.Balance, true
	queueCallback(e, e.config.Observer.Balance, event)
}

// lockAndRecordBalance is recordBalance for the caller of a blocking method.
func (e *environment) lockAndRecordBalance(event BalanceEvent) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.recordBalance(event)
	e.schedule(time.Now())
}
