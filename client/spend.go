package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// Errors of Spend, Purchase and ResumeSpend.
var (
	ErrSpendPending   = errors.New("client: the outcome of an earlier spend is pending; call ResumeSpend")
	ErrNoPendingSpend = errors.New("client: no spend is pending")
	// ErrNotSpent reports a spend that ended before its request left. The error that
	// wraps it also wraps an *Error with CodeUnavailable.
	ErrNotSpent = errors.New("client: nothing was spent")
)

// GetEntitlement reads from the ledger what the account has bought, on any device,
// and the current price.
func (c *Client) GetEntitlement(ctx context.Context) (protocol.EntitlementState, error) {
	var state protocol.EntitlementState
	timing, err := c.connection.call(ctx, &protocol.GetEntitlement{}, &state, false)
	if err != nil {
		return protocol.EntitlementState{}, err
	}
	c.lockAndRecordBalance(BalanceEvent{Timing: timing, Balance: state.Balance, Read: true})
	return state, nil
}

// Purchase is like Spend, for a purchase that EntitlementState.BuildPurchase returned.
// If that state no longer holds, it charges nothing and fails with CodePriceChanged or
// CodeAlreadyPurchased. Use it whenever a person has been shown a price.
func (c *Client) Purchase(ctx context.Context, purchase protocol.Purchase) (Spent, error) {
	return c.spender.startSpend(ctx, &spendRequest{purchase: purchase, conditional: true})
}

// Spend pays amount micro-credits of cash for purpose, at the current price. The request
// is saved in the wallet before it is sent. If ctx or the process ends after it left, it
// stays pending, and Spend returns ErrSpendPending until ResumeSpend completes it.
func (c *Client) Spend(ctx context.Context, purpose Purpose, amount int64) (Spent, error) {
	return c.spender.startSpend(ctx, &spendRequest{purchase: protocol.Purchase{Purpose: purpose, Amount: amount}})
}

// PendingSpend returns the spend or purchase whose outcome is unknown, if there is one.
func (c *Client) PendingSpend() (purpose Purpose, amount int64, isPending bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pending := c.spender.pending; pending != nil {
		return pending.purchase.Purpose, pending.purchase.Amount, true
	}
	return 0, 0, false
}

// PendingPurchase returns the pending spend if Purchase has started it. If it then fails with ErrNotSpent, another
// device may have bought from the same state, so repeat this purchase rather than one from a new state.
func (c *Client) PendingPurchase() (purchase protocol.Purchase, isPending bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pending := c.spender.pending; pending != nil && pending.conditional {
		return pending.purchase, true
	}
	return protocol.Purchase{}, false
}

// ResumeSpend repeats the pending spend, which takes effect at most once, and
// returns its result. It returns ErrNoPendingSpend if there is none, and ErrNotSpent
// if its process ended before the request left.
func (c *Client) ResumeSpend(ctx context.Context) (Spent, error) { return c.spender.resumeSpend(ctx) }

// AcknowledgeSpend ends a spend that Config.KeepSpendResult has kept pending after its
// success. It returns ErrNoPendingSpend if this client has returned no such result.
func (c *Client) AcknowledgeSpend(ctx context.Context) error {
	s := &c.spender
	if _, err := s.acquire(true); err != nil {
		return err
	}
	defer s.release()
	if !s.hasResult {
		return ErrNoPendingSpend
	}
	return s.savePending(ctx, nil)
}

// spendRequest is a protocol.Purchase if it is conditional, and otherwise a protocol.Spend.
type spendRequest struct {
	purchase    protocol.Purchase
	conditional bool
}

// hasSession is false for a request that cannot have left.
func (r *spendRequest) hasSession() bool { return r.purchase.Sequence > 0 }

// buildMessages returns the request, and a reply that decodes into spent.
func (r *spendRequest) buildMessages(spent *Spent) (request, reply Message) {
	p := r.purchase
	if r.conditional {
		return &p, (*protocol.Purchased)(spent)
	}
	return &protocol.Spend{Session: p.Session, Sequence: p.Sequence, Purpose: p.Purpose, Amount: p.Amount}, spent
}

// spender makes one spend at a time, each with at most one effect across restarts.
// Its methods acquire the lock.
type spender struct {
	env        *environment
	connection *connection
	wallet     *wallet
	// pending is a request whose outcome is unknown, or nil.
	pending *spendRequest
	// busy is set during startSpend and resumeSpend.
	// Its holder owns the next two fields.
	busy bool
	// isUnsaved is set if the last save of pending has failed, and hasResult if pending has succeeded.
	isUnsaved, hasResult bool
}

func (s *spender) startSpend(ctx context.Context, spend *spendRequest) (Spent, error) {
	if _, err := s.acquire(false); err != nil {
		return Spent{}, err
	}
	defer s.release()
	// A later process reports the spend even if this one ends before the request leaves.
	// The wallet gets a copy, because it encodes the request without the lock.
	if err := s.savePending(ctx, new(*spend)); err != nil {
		// Without a session, no process can send the request, whatever the store holds.
		s.revertPending(nil)
		return Spent{}, newUnsavedError(err)
	}
	// In a session of its own, no later open overwrites the stored result.
	var started protocol.SessionStarted
	if _, err := s.connection.call(ctx, &protocol.StartSession{}, &started, false); err != nil {
		s.clearPending(ctx)
		if refusal, _ := errors.AsType[*Error](err); refusal.Reason != CodeUnknown {
			return Spent{}, err
		}
		return Spent{}, newNotSpentError(ctx)
	}
	spend.purchase.Session, spend.purchase.Sequence = started.Session, 1
	if err := s.savePending(ctx, spend); err != nil {
		if s.withdrawPending(ctx, spend) {
			return Spent{}, newUnsavedError(err)
		}
		return Spent{}, fmt.Errorf("%w: %w: %w", ErrSpendPending, protocol.NewError(CodeUnknown), err)
	}
	return s.completeSpend(ctx, spend, false)
}

func (s *spender) resumeSpend(ctx context.Context) (Spent, error) {
	spend, err := s.acquire(true)
	if err != nil {
		return Spent{}, err
	}
	defer s.release()
	if !spend.hasSession() {
		s.clearPending(ctx)
		return Spent{}, fmt.Errorf("%w: %w", ErrNotSpent, protocol.Errorf(protocol.CodeUnavailable, "the process ended before the request left"))
	}
	// A request leaves only once a later process can repeat it.
	if s.isUnsaved {
		if err := s.savePending(ctx, spend); err != nil {
			return Spent{}, fmt.Errorf("%w: %w: %w", ErrSpendPending, protocol.NewError(CodeUnknown), err)
		}
	}
	return s.completeSpend(ctx, spend, true)
}

func newUnsavedError(cause error) error {
	return fmt.Errorf("%w: %w: %w", ErrNotSpent, protocol.Errorf(protocol.CodeUnavailable, "the request cannot be saved"), cause)
}

func newNotSpentError(ctx context.Context) error {
	refusal := protocol.Errorf(protocol.CodeUnavailable, "the ledger was not reached")
	return fmt.Errorf("%w: %w: %w", ErrNotSpent, refusal, cmp.Or(ctx.Err(), ErrClosed))
}

// acquire excludes other spends and returns the pending one.
func (s *spender) acquire(expectPending bool) (*spendRequest, error) {
	s.env.mutex.Lock()
	defer s.env.mutex.Unlock()
	switch {
	case s.busy || !expectPending && s.pending != nil:
		return nil, ErrSpendPending
	case expectPending && s.pending == nil:
		return nil, ErrNoPendingSpend
	}
	s.busy = true
	return s.pending, nil
}

func (s *spender) release() {
	s.env.mutex.Lock()
	defer s.env.mutex.Unlock()
	s.busy = false
}

// savePending durably records spend, which may be nil.
func (s *spender) savePending(ctx context.Context, spend *spendRequest) error {
	s.env.mutex.Lock()
	s.pending = spend
	s.env.mutex.Unlock()
	err := waitForStore(ctx, s.wallet.save)
	s.isUnsaved, s.hasResult = err != nil, false
	return err
}

// revertPending undoes a failed savePending, and leaves the save to the background.
func (s *spender) revertPending(spend *spendRequest) {
	s.env.mutex.Lock()
	defer s.env.mutex.Unlock()
	s.pending = spend
	s.wallet.markChanged(time.Now())
}

// withdrawPending reports whether it has removed spend, which has not left, from the store.
// Otherwise spend stays pending, because a later process would send it.
func (s *spender) withdrawPending(ctx context.Context, spend *spendRequest) bool {
	if s.savePending(ctx, nil) == nil {
		return true
	}
	s.revertPending(spend)
	return false
}

// clearPending removes a request whose outcome is known. If it stays in the store,
// resuming it returns the same outcome.
func (s *spender) clearPending(ctx context.Context) {
	if err := s.savePending(ctx, nil); err != nil {
		s.env.config.Logger.Warn("saving the wallet failed", "error", err)
	}
}

// completeSpend sends spend until its outcome is known.
func (s *spender) completeSpend(ctx context.Context, spend *spendRequest, resumed bool) (Spent, error) {
	var spent Spent
	request, reply := spend.buildMessages(&spent)
	timing, err := s.connection.call(ctx, request, reply, false)
	refusal, refused := errors.AsType[*Error](err)
	if refused && refusal.Reason.Retryable() {
		if !resumed && timing.AttemptCount == 0 && s.withdrawPending(ctx, spend) {
			return Spent{}, newNotSpentError(ctx)
		}
		return Spent{}, err
	}
	if s.hasResult = !refused && s.env.config.KeepSpendResult; !s.hasResult {
		s.clearPending(ctx)
	}
	if refused && isSessionRefusal(refusal.Reason) && (resumed || timing.AttemptCount > 1) {
		return Spent{}, protocol.Errorf(CodeUnknown, "the ledger no longer holds the result of the spend (%v); read the balance", refusal.Reason)
	}
	if refused {
		return Spent{}, refusal
	}
	s.env.lockAndRecordBalance(BalanceEvent{Timing: timing, Balance: spent.Balance})
	return spent, nil
}
