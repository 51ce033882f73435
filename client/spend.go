package client

import (
	"context"
	"errors"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// Errors of Spend and ResumeSpend.
var (
	ErrSpendPending   = errors.New("client: the outcome of an earlier spend is pending; call ResumeSpend")
	ErrNoPendingSpend = errors.New("client: no spend is pending")
)

// Spend pays amount micro-credits of cash for purpose. The request is saved in
// the wallet before it is sent. If ctx or the process ends before the reply, it
// stays pending, and Spend returns ErrSpendPending until ResumeSpend completes it.
func (c *Client) Spend(ctx context.Context, purpose Purpose, amount int64) (Spent, error) {
	if _, err := c.lockSpend(false); err != nil {
		return Spent{}, err
	}
	defer c.unlockSpend()
	// In a session of its own, no later open overwrites the stored result.
	var started protocol.SessionStarted
	if err := c.Call(ctx, &protocol.StartSession{}, &started); err != nil {
		return Spent{}, err
	}
	spend := &protocol.Spend{Session: started.Session, Sequence: 1, Purpose: purpose, Amount: amount}
	if err := c.savePendingSpend(spend); err != nil {
		return Spent{}, errors.Join(err, c.savePendingSpend(nil))
	}
	return c.completeSpend(ctx, spend, false)
}

// ResumeSpend repeats the pending spend, which takes effect at most once, and
// returns its result. It returns ErrNoPendingSpend if there is none.
func (c *Client) ResumeSpend(ctx context.Context) (Spent, error) {
	spend, err := c.lockSpend(true)
	if err != nil {
		return Spent{}, err
	}
	defer c.unlockSpend()
	return c.completeSpend(ctx, spend, true)
}

// lockSpend excludes other spends and returns the pending one. It acquires mutex.
func (c *Client) lockSpend(expectPending bool) (*protocol.Spend, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.spending || !expectPending && c.pendingSpend != nil:
		return nil, ErrSpendPending
	case expectPending && c.pendingSpend == nil:
		return nil, ErrNoPendingSpend
	}
	c.spending = true
	return c.pendingSpend, nil
}

// unlockSpend acquires mutex.
func (c *Client) unlockSpend() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.spending = false
}

// savePendingSpend durably records spend, which may be nil. It acquires mutex.
func (c *Client) savePendingSpend(spend *protocol.Spend) error {
	c.mutex.Lock()
	c.pendingSpend = spend
	c.mutex.Unlock()
	return c.saveWallet()
}

// completeSpend sends spend until its outcome is known. It acquires mutex.
func (c *Client) completeSpend(ctx context.Context, spend *protocol.Spend, resumed bool) (Spent, error) {
	var spent Spent
	timing, err := c.call(ctx, spend, &spent, false)
	refusal, refused := errors.AsType[*Error](err)
	if refused && refusal.Reason.Retryable() {
		return Spent{}, err
	}
	if saveErr := c.savePendingSpend(nil); saveErr != nil {
		// The stored request is harmless: repeating it returns this result again.
		c.config.Logger.Warn("saving the wallet failed", "error", saveErr)
	}
	if refused && isSessionRefusal(refusal.Reason) && (resumed || timing.AttemptCount > 1) {
		return Spent{}, protocol.Errorf(CodeUnknown, "the ledger no longer holds the result of the spend (%v); read the balance", refusal.Reason)
	}
	if refused {
		return Spent{}, refusal
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordBalance(BalanceEvent{Timing: timing, Balance: spent.Balance})
	c.schedule(time.Now())
	return spent, nil
}
