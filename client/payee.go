package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// Refusals of a commitment or a payment.
var (
	ErrWrongPayer    = errors.New("client: the commitment names another payer")
	ErrUnknownHandle = errors.New("client: the commitment's handle has expired or belongs to another process")
	ErrUnknownKey    = errors.New("client: the commitment's key ID is unknown")
	ErrReplay        = errors.New("client: the commitment was shown before")
	ErrTermsRefused  = errors.New("client: the policy refuses the commitment's terms")
	ErrTooManyChains = errors.New("client: too many chains are open")
	ErrUnknownChain  = errors.New("client: the payment's chain is not open on this pair")
)

// Refusals of Payee.Reserve, besides ErrUnfunded. All are temporary.
var (
	ErrWindowFull      = errors.New("client: the payer's unpaid window is full")
	ErrNewPayerLimit   = errors.New("client: unpaid bytes to new payers are at their limit")
	ErrUnredeemedLimit = errors.New("client: the payer's unredeemed tokens are at their limit")
	ErrPayerInDefault  = errors.New("client: the payer recently left without paying")
)

const (
	maxChainsPerPair = 8
	// defaultRetention is how long an unpaid pair counts against its payer and
	// against the limit on new payers.
	defaultRetention = 2 * time.Minute
	maxDefaults      = 64
	// paymentMarginDivisor gives the last part of the spend window, in which a
	// chain funds no new chunk, so that every payment arrives while it is valid.
	paymentMarginDivisor = 6
)

type earningState struct {
	// handles is ordered by age, oldest first, and is never empty.
	handles []*handleState
	payees  []*Payee
	// defaults is ordered by age, oldest first.
	defaults []payerDefault
}

// payerDefault records a pair that ended with unpaid bytes.
type payerDefault struct {
	payer payword.AccountID
	// newPayerBytes is the unpaid amount if the payer never paid, else 0.
	newPayerBytes int64
	at            time.Time
}

// Payee is the earning side of one pair.
type Payee struct {
	client *Client
	payer  payword.AccountID
	// chains includes recently finished ones, whose tokens may still be repeated.
	chains         []*claim
	reservedBytes  int64
	paidTokenCount int
	closed         bool
}

// NewPayee starts the earning side of a pair. The payer must be the account that
// the gateway authenticated, in Signal.Account. Always close the result.
func (c *Client) NewPayee(payer payword.AccountID) *Payee {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	payee := &Payee{client: c, payer: payer, closed: c.closing}
	if !payee.closed {
		c.payees = append(c.payees, payee)
	}
	return payee
}

// AcceptCommitment verifies commitment offline and adds its chain to the pair. A
// genuine commitment that the policy refuses, or that arrives after Close, is
// finalized, which returns its escrow.
func (e *Payee) AcceptCommitment(commitment *payword.Commitment) error {
	c := e.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	claim, err := c.admitCommitment(commitment, e.payer, now)
	if err != nil {
		return err
	}
	if err = e.addChain(claim); err != nil {
		claim.finalize(now)
		c.schedule(now)
	}
	return err
}

func (e *Payee) addChain(added *claim) error {
	policy, terms := &e.client.config.Policy, &added.redemption.Terms
	if e.closed {
		return ErrClosed
	}
	if int64(terms.Price)-int64(terms.Fee) < int64(policy.MinTokenEarning) || policy.RefusePromo && terms.Class == payword.Promo {
		return fmt.Errorf("%w: class %v, price %d, fee %d", ErrTermsRefused, terms.Class, terms.Price, terms.Fee)
	}
	if len(e.chains) == maxChainsPerPair {
		index := slices.IndexFunc(e.chains, func(chain *claim) bool { return chain.redemption.Final })
		if index < 0 {
			return fmt.Errorf("%w: %d on the pair", ErrTooManyChains, maxChainsPerPair)
		}
		e.chains = slices.Delete(e.chains, index, index+1)
	}
	e.chains = append(e.chains, added)
	return nil
}

// admitCommitment returns a new claim if commitment is genuine, is from payer to
// a live handle of this process, and has not been shown before.
func (c *Client) admitCommitment(commitment *payword.Commitment, payer payword.AccountID, now time.Time) (*claim, error) {
	c.rotateHandles(now)
	terms := &commitment.Terms
	handle, publicKey := c.findHandle(terms.Payee), c.welcome.Parameters.FindPublicKey(terms.KeyID)
	switch {
	case c.isStopped():
		return nil, ErrClosed
	case terms.Payer != payer:
		return nil, fmt.Errorf("%w: %v, expected %v", ErrWrongPayer, terms.Payer, payer)
	case handle == nil:
		return nil, fmt.Errorf("%w: chain %v", ErrUnknownHandle, terms.Chain)
	case publicKey == nil:
		return nil, fmt.Errorf("%w: %d", ErrUnknownKey, terms.KeyID)
	case len(c.claims) >= maxClaims || len(handle.seenChains) >= maxChainsPerHandle:
		return nil, fmt.Errorf("%w: %d unfinished, %d under the handle", ErrTooManyChains, len(c.claims), len(handle.seenChains))
	}
	if _, seen := handle.seenChains[terms.Chain]; seen {
		return nil, fmt.Errorf("%w: chain %v", ErrReplay, terms.Chain)
	}
	if err := commitment.Verify(publicKey); err != nil {
		return nil, fmt.Errorf("client: commitment on chain %v: %w", terms.Chain, err)
	}
	if handle.seenChains == nil {
		handle.seenChains = make(map[payword.ChainID]struct{})
	}
	handle.seenChains[terms.Chain] = struct{}{}
	admitted := &claim{handle: handle, redemption: payword.Redemption{Terms: *terms, Anchor: commitment.Anchor, Token: commitment.Anchor.Token}}
	c.claims = append(c.claims, admitted)
	return admitted, nil
}

// handleRelease finalizes a chain that its payer will not use. A chain that
// belongs to a pair is left to that pair, whose tokens may still be in transit.
func (c *Client) handleRelease(signal *Signal, now time.Time) {
	var commitment payword.Commitment
	err := commitment.UnmarshalBinary(signal.Payload)
	if err == nil {
		var released *claim
		if released, err = c.admitCommitment(&commitment, signal.Account, now); err == nil {
			released.finalize(now)
			return
		}
	}
	c.config.Logger.Debug("ignored a release", "payer", signal.Account, "error", err)
}

// Reserve counts byteCount bytes, at most one chunk, as served. Serve them only
// if it returns nil. After ErrWindowFull, try again on the next payment.
func (e *Payee) Reserve(byteCount int) error {
	c := e.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if byteCount < 0 || byteCount > payword.ChunkSize {
		return fmt.Errorf("client: byteCount is %d, expected 0 to %d", byteCount, payword.ChunkSize)
	}
	now, policy := time.Now(), &c.config.Policy
	c.rotateHandles(now)
	for len(c.defaults) > 0 && now.Sub(c.defaults[0].at) >= defaultRetention {
		c.defaults = slices.Delete(c.defaults, 0, 1)
	}
	owedCount := int(payword.CountTokens(e.reservedBytes+int64(byteCount))) - e.paidTokenCount
	windowSize := min(1+e.paidTokenCount/policy.WindowGrowthTokens, policy.MaxUnpaidChunks)
	switch {
	case e.closed || c.isStopped():
		return ErrClosed
	case slices.ContainsFunc(c.defaults, func(entry payerDefault) bool { return entry.payer == e.payer }):
		return ErrPayerInDefault
	case owedCount > e.countFundedTokens(now):
		return ErrUnfunded
	case e.countUnpaidBytes(byteCount) > int64(windowSize)*payword.ChunkSize:
		return ErrWindowFull
	case c.stats.UnredeemedTokens >= policy.MaxUnredeemedTokens && c.countUnredeemedTokens(e.payer) >= policy.MaxUnredeemedTokens:
		return ErrUnredeemedLimit
	case e.paidTokenCount == 0 && c.countNewPayerBytes()+int64(byteCount) > int64(policy.MaxNewPayerChunks)*payword.ChunkSize:
		return ErrNewPayerLimit
	}
	e.reservedBytes += int64(byteCount)
	return nil
}

// Cancel reverses Reserve for bytes that were not delivered.
func (e *Payee) Cancel(byteCount int) {
	e.client.mutex.Lock()
	defer e.client.mutex.Unlock()
	e.reservedBytes = max(e.reservedBytes-int64(byteCount), 0)
}

// UnpaidBytes returns the number of reserved bytes that no token covers.
func (e *Payee) UnpaidBytes() int64 {
	e.client.mutex.Lock()
	defer e.client.mutex.Unlock()
	return e.countUnpaidBytes(0)
}

// countUnpaidBytes returns what would be unpaid after addedBytes more.
func (e *Payee) countUnpaidBytes(addedBytes int) int64 {
	return max(e.reservedBytes+int64(addedBytes)-int64(e.paidTokenCount)*payword.ChunkSize, 0)
}

// countNewPayerBytes returns the unpaid bytes of a payer that has never paid, else 0.
func (e *Payee) countNewPayerBytes() int64 {
	if e.paidTokenCount > 0 {
		return 0
	}
	return e.reservedBytes
}

func (e *Payee) countFundedTokens(now time.Time) (tokenCount int) {
	window := e.client.findSpendWindow()
	for _, chain := range e.chains {
		if !chain.redemption.Final && chain.handle.measureAge(now) < window-window/paymentMarginDivisor {
			tokenCount += int(chain.redemption.Terms.Length - chain.redemption.Index)
		}
	}
	return tokenCount
}

func (c *Client) countNewPayerBytes() (byteCount int64) {
	for _, payee := range c.payees {
		byteCount += payee.countNewPayerBytes()
	}
	for _, entry := range c.defaults {
		byteCount += entry.newPayerBytes
	}
	return byteCount
}

// AcceptPayment verifies payment and returns the number of tokens that it adds.
// Payments may be lost, repeated or reordered: one that is not above the highest
// so far adds none and is no error.
func (e *Payee) AcceptPayment(payment Payment) (newTokenCount int, err error) {
	c := e.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e.closed || c.isStopped() {
		return 0, ErrClosed
	}
	now := time.Now()
	c.rotateHandles(now)
	index := slices.IndexFunc(e.chains, func(chain *claim) bool { return chain.redemption.Terms.Chain == payment.Chain })
	if index < 0 {
		return 0, fmt.Errorf("%w: %v", ErrUnknownChain, payment.Chain)
	}
	chain := e.chains[index]
	if newTokenCount, err = chain.acceptPayment(&payment, now); newTokenCount > 0 {
		terms := &chain.redemption.Terms
		c.stats.UnredeemedTokens += newTokenCount
		e.paidTokenCount += newTokenCount
		c.stats.TokensEarned += int64(newTokenCount)
		c.stats.CreditEarned += int64(newTokenCount) * int64(terms.Price-terms.Fee)
		c.markWalletChanged(now)
		// A token changes no other deadline, and this path runs for every chunk.
		c.scheduleAt(findEarliest(c.findClaimDeadline(chain), c.findSaveDeadline()), now)
	}
	return newTokenCount, err
}

// Close ends the pair. Its chains accept no more tokens, and are finalized with
// the next redemptions.
func (e *Payee) Close() {
	e.client.mutex.Lock()
	defer e.client.mutex.Unlock()
	now := time.Now()
	e.close(now)
	e.client.schedule(now)
}

func (e *Payee) close(now time.Time) {
	if e.closed {
		return
	}
	c := e.client
	for _, chain := range e.chains {
		chain.finalize(now)
	}
	if e.countUnpaidBytes(0) > 0 {
		if len(c.defaults) == maxDefaults {
			c.defaults = slices.Delete(c.defaults, 0, 1)
		}
		c.defaults = append(c.defaults, payerDefault{payer: e.payer, newPayerBytes: e.countNewPayerBytes(), at: now})
	}
	e.closed, e.chains = true, nil
	c.payees = removeElement(c.payees, e)
}
