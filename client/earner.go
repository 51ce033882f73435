package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

const (
	// nonpaymentRetention is how long an unpaid pair counts against its payer and
	// against the limit on new payers.
	nonpaymentRetention = 2 * time.Minute
	maxNonpayments      = 64
)

// earner is what the payees of a Client share: the handles under which they accept
// chains, and the limits on unpaid service.
type earner struct {
	env      *environment
	swarm    *swarm
	redeemer *redeemer
	handles  handleList
	payees   []*Payee
	// brokenPayees are closed, but were owed tokens. They are ordered by age, oldest first.
	brokenPayees []*Payee
	// hadPayee is true if a payer has reached this process since the last retirement of the handles.
	hadPayee bool
	// retiring is true while a protocol.RetireHandles has no outcome.
	retiring bool
	// nonpayments is ordered by age, oldest first.
	nonpayments []nonpayment
	// Every payment reads the handles, so the first is stored inline.
	handlesStorage [1]*handleState
	firstHandle    handleState
}

// nonpayment records a pair that ended with unpaid bytes.
type nonpayment struct {
	payer payword.AccountID
	// newPayerBytes is the unpaid amount if the payer never paid, else 0.
	newPayerBytes int64
	// hasPaid is set if the payer had paid for Policy.WindowGrowthTokens chunks on the pair.
	hasPaid bool
	at      time.Time
}

// Handle returns the handle under which payers should open chains. Its account
// may be zero before the first login.
func (c *Client) Handle() payword.Handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.earner.rotateHandles(time.Now())
	return c.earner.getHandle()
}

// NewPayee starts the earning side of a pair. The payer must be the account that
// the gateway authenticated, in Signal.Account, or that of a verified ticket. Always close the result.
func (c *Client) NewPayee(payer payword.AccountID) *Payee {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.opener.registerAccount(time.Now())
	return c.earner.newPayee(payer)
}

func (e *earner) getSpendWindow() time.Duration { return getSpendWindow(&e.env.welcome.Parameters) }

// getHandle returns the handle under which payers should open chains.
func (e *earner) getHandle() payword.Handle {
	return payword.Handle{Account: e.env.welcome.Account, Nonce: e.handles.getCurrent().nonce}
}

// publishHandle tells the tracker, by deadline, and the application of the current handle.
func (e *earner) publishHandle(deadline time.Time) {
	e.swarm.announceAgain(deadline)
	queueCallback(e.env, e.env.config.Handlers.HandleChanged, e.getHandle())
}

// findDeadline returns when rotateHandles next has work.
func (e *earner) findDeadline() time.Time { return e.handles.findDeadline(e.getSpendWindow()) }

// rotateHandles creates the next handle and expires old ones when their time has
// come. No timer follows the wall clock, so every use of a handle calls it first.
func (e *earner) rotateHandles(now time.Time) {
	window := e.getSpendWindow()
	created, expired := e.handles.rotate(window, now)
	if created {
		e.publishHandle(now.Add(window / rotationsPerWindow / 4))
	}
	for _, nonce := range expired {
		e.redeemer.finalizeHandle(nonce, now)
	}
	if created || len(expired) > 0 {
		e.env.schedule(now)
	}
}

func (e *earner) newPayee(payer payword.AccountID) *Payee {
	payee := &Payee{earner: e, payer: payer, closed: e.env.closing}
	if !payee.closed {
		e.payees, e.hadPayee = append(e.payees, payee), true
	}
	return payee
}

func (e *earner) closePayees(now time.Time) {
	for len(e.payees) > 0 {
		e.payees[0].close(now)
	}
	e.finalizeBrokenPairs(now)
}

// admitCommitment returns nil if commitment is genuine, is from payer to a live handle of
// this process, and has not been shown before. The caller must then add its claim.
func (e *earner) admitCommitment(commitment *payword.Commitment, payer payword.AccountID, now time.Time) error {
	e.rotateHandles(now)
	terms := &commitment.Terms
	handle, publicKey := e.handles.findHandle(terms.Payee.Nonce), e.env.welcome.Parameters.FindPublicKey(terms.KeyID)
	switch {
	case e.env.isStopped():
		return ErrClosed
	case terms.Payer != payer:
		return fmt.Errorf("%w: %v, expected %v", ErrWrongPayer, terms.Payer, payer)
	case handle == nil || terms.Payee.Account != e.env.welcome.Account:
		return fmt.Errorf("%w: chain %v", ErrUnknownHandle, terms.Chain)
	case publicKey == nil:
		return fmt.Errorf("%w: %d", ErrUnknownKey, terms.KeyID)
	case e.redeemer.isFull():
		return fmt.Errorf("%w: %d are unfinished", ErrTooManyChains, maxClaims)
	case len(handle.seenChains) >= maxChainsPerHandle:
		return fmt.Errorf("%w: %d under the handle", ErrTooManyChains, maxChainsPerHandle)
	}
	if _, seen := handle.seenChains[terms.Chain]; seen {
		return fmt.Errorf("%w: chain %v", ErrReplay, terms.Chain)
	}
	if err := commitment.Verify(publicKey); err != nil {
		return fmt.Errorf("client: commitment on chain %v: %w", terms.Chain, err)
	}
	if handle.seenChains == nil {
		handle.seenChains = make(map[payword.ChainID]struct{})
	}
	handle.seenChains[terms.Chain] = struct{}{}
	return nil
}

// acceptRelease finalizes the chain of an encoded commitment that payer will not use.
// A chain that a pair has accepted is left to that pair, since its tokens may be in transit.
func (e *earner) acceptRelease(encoded []byte, payer payword.AccountID, now time.Time) error {
	var commitment payword.Commitment
	if err := commitment.UnmarshalBinary(encoded); err != nil {
		return err
	}
	err := e.admitCommitment(&commitment, payer, now)
	if err == nil {
		released := new(claim)
		e.redeemer.addEarnedClaim(released, &commitment)
		e.redeemer.finalizeClaim(released, now)
	}
	return err
}

func (e *earner) recordNonpayment(added nonpayment) {
	if len(e.nonpayments) == maxNonpayments {
		e.nonpayments = slices.Delete(e.nonpayments, 0, 1)
	}
	e.nonpayments = append(e.nonpayments, added)
}

func (e *earner) expireNonpayments(now time.Time) {
	for len(e.nonpayments) > 0 && now.Sub(e.nonpayments[0].at) >= nonpaymentRetention {
		e.nonpayments = slices.Delete(e.nonpayments, 0, 1)
	}
}

// isInDefault reports whether payer gets no chunk. A change of network breaks an honest payer's pair while chunks
// are in transit, so one nonpayment is excused if the payer had been paying.
func (e *earner) isInDefault(payer payword.AccountID) bool {
	count := 0
	for _, entry := range e.nonpayments {
		if entry.payer != payer {
			continue
		}
		if count++; count > 1 || !entry.hasPaid {
			return true
		}
	}
	return false
}

// countNewPayerBytes returns the unpaid bytes of all payers that have never paid.
func (e *earner) countNewPayerBytes() (byteCount int64) {
	for _, payee := range e.payees {
		byteCount += payee.countNewPayerBytes()
	}
	for _, entry := range e.nonpayments {
		byteCount += entry.newPayerBytes
	}
	return byteCount
}
