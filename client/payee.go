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
	// paymentMarginDivisor gives the last part of the spend window, in which a
	// chain funds no new chunk, so that every payment arrives while it is valid.
	paymentMarginDivisor = 6
)

// Payee is the earning side of one pair.
type Payee struct {
	earner *earner
	payer  payword.AccountID
	// chains includes recently finished ones, whose tokens may still be repeated.
	chains         []*claim
	reservedBytes  int64
	paidTokenCount int
	closed         bool
	// closedAt is set if the pair has ended with unpaid bytes.
	closedAt time.Time

	// Most pairs have only one chain. It is stored inline, so that a payment reads one object.
	hasFirstClaim bool
	chainsStorage [1]*claim
	firstClaim    claim
}

func (p *Payee) allocateClaim() *claim {
	if p.hasFirstClaim {
		return new(claim)
	}
	p.hasFirstClaim, p.chains = true, p.chainsStorage[:0]
	return &p.firstClaim
}

// AcceptCommitment verifies commitment offline and adds its chain to the pair. A
// genuine commitment that the policy refuses, or that arrives after Close, is
// finalized, which returns its escrow.
func (p *Payee) AcceptCommitment(commitment *payword.Commitment) error {
	e := p.earner
	e.env.mutex.Lock()
	defer e.env.mutex.Unlock()
	now := time.Now()
	err := e.admitCommitment(commitment, p.payer, now)
	if err != nil {
		return err
	}
	claim := p.allocateClaim()
	e.redeemer.addEarnedClaim(claim, commitment)
	if err = p.addChain(claim); err != nil {
		e.redeemer.finalizeClaim(claim, now)
		e.env.schedule(now)
	}
	return err
}

func (p *Payee) addChain(added *claim) error {
	policy, terms := &p.earner.env.config.Policy, &added.redemption.Terms
	if p.closed {
		return ErrClosed
	}
	if p.earner.handles.findHandle(terms.Payee.Nonce).retired {
		return fmt.Errorf("%w: chain %v", ErrUnknownHandle, terms.Chain)
	}
	if int64(terms.Price)-int64(terms.Fee) < int64(policy.MinTokenEarning) || policy.RefusePromo && terms.Class == payword.Promo {
		return fmt.Errorf("%w: class %v, price %d, fee %d", ErrTermsRefused, terms.Class, terms.Price, terms.Fee)
	}
	if len(p.chains) == maxChainsPerPair {
		index := slices.IndexFunc(p.chains, func(chain *claim) bool { return chain.redemption.Final })
		if index < 0 {
			return fmt.Errorf("%w: %d on the pair", ErrTooManyChains, maxChainsPerPair)
		}
		p.chains = slices.Delete(p.chains, index, index+1)
	}
	p.chains = append(p.chains, added)
	return nil
}

// Reserve counts byteCount bytes, at most one chunk, as served. Serve them only
// if it returns nil. After ErrWindowFull, try again on the next payment.
func (p *Payee) Reserve(byteCount int) error {
	e := p.earner
	e.env.mutex.Lock()
	defer e.env.mutex.Unlock()
	if byteCount < 0 || byteCount > payword.ChunkSize {
		return fmt.Errorf("client: byteCount is %d, expected 0 to %d", byteCount, payword.ChunkSize)
	}
	now, policy := time.Now(), &e.env.config.Policy
	e.rotateHandles(now)
	e.expireNonpayments(now)
	owedCount := int(payword.CountTokens(p.reservedBytes+int64(byteCount))) - p.paidTokenCount
	windowSize := min(1+p.paidTokenCount/policy.WindowGrowthTokens, policy.MaxUnpaidChunks)
	switch {
	case p.closed || e.env.isStopped():
		return ErrClosed
	case e.isInDefault(p.payer):
		return ErrPayerInDefault
	case owedCount > p.countFundedTokens(now):
		return ErrUnfunded
	case p.countUnpaidBytes(byteCount)+p.countOtherUnpaidBytes() > int64(windowSize)*payword.ChunkSize:
		return ErrWindowFull
	case e.redeemer.hasPayerReachedLimit(p.payer):
		return ErrUnredeemedLimit
	case p.paidTokenCount == 0 && e.countNewPayerBytes()+int64(byteCount) > int64(policy.MaxNewPayerChunks)*payword.ChunkSize:
		return ErrNewPayerLimit
	}
	p.reservedBytes += int64(byteCount)
	return nil
}

// Cancel reverses Reserve for bytes that were not delivered.
func (p *Payee) Cancel(byteCount int) {
	p.earner.env.mutex.Lock()
	defer p.earner.env.mutex.Unlock()
	p.reservedBytes = max(p.reservedBytes-int64(byteCount), 0)
}

// UnpaidBytes returns the number of reserved bytes that no token covers.
func (p *Payee) UnpaidBytes() int64 {
	p.earner.env.mutex.Lock()
	defer p.earner.env.mutex.Unlock()
	return p.countUnpaidBytes(0)
}

// countUnpaidBytes returns what would be unpaid after addedBytes more.
func (p *Payee) countUnpaidBytes(addedBytes int) int64 {
	return max(p.reservedBytes+int64(addedBytes)-int64(p.paidTokenCount)*payword.ChunkSize, 0)
}

// countOtherUnpaidBytes returns what the payer owes on its other pairs, which share its window.
func (p *Payee) countOtherUnpaidBytes() (byteCount int64) {
	for _, other := range p.earner.payees {
		if other != p && other.payer == p.payer {
			byteCount += other.countUnpaidBytes(0)
		}
	}
	return byteCount
}

// countNewPayerBytes returns the unpaid bytes of a payer that has never paid, else 0.
func (p *Payee) countNewPayerBytes() int64 {
	if p.paidTokenCount > 0 {
		return 0
	}
	return p.reservedBytes
}

func (p *Payee) countFundedTokens(now time.Time) (tokenCount int) {
	window := p.earner.getSpendWindow()
	for _, chain := range p.chains {
		// The chains of an expired handle are final.
		if !chain.redemption.Final && p.earner.handles.findHandle(chain.redemption.Terms.Payee.Nonce).measureAge(now) < window-window/paymentMarginDivisor {
			tokenCount += int(chain.redemption.Terms.Length - chain.redemption.Index)
		}
	}
	return tokenCount
}

// AcceptPayment verifies payment and returns the number of tokens that it adds.
// Payments may be lost, repeated or reordered: one that is not above the highest
// so far adds none and is no error.
func (p *Payee) AcceptPayment(payment Payment) (newTokenCount int, err error) {
	e := p.earner
	e.env.mutex.Lock()
	defer e.env.mutex.Unlock()
	if p.closed || e.env.isStopped() {
		return 0, ErrClosed
	}
	now := time.Now()
	e.rotateHandles(now)
	chain := p.findChain(payment.Chain)
	if chain == nil {
		return 0, fmt.Errorf("%w: %v", ErrUnknownChain, payment.Chain)
	}
	if newTokenCount, err = e.redeemer.acceptPayment(chain, &payment, now); newTokenCount > 0 {
		p.paidTokenCount += newTokenCount
		// A token changes no other deadline, and this path runs for every chunk.
		e.env.scheduleRedemption(e.redeemer.findClaimDeadline(chain), now)
	}
	return newTokenCount, err
}

func (p *Payee) findChain(id payword.ChainID) *claim {
	for _, chain := range p.chains {
		if chain.redemption.Terms.Chain == id {
			return chain
		}
	}
	return nil
}

// Close ends the pair. Its chains are finalized with the next redemptions. If bytes are unpaid,
// they first wait for 30 s, in which Payer.Abandon can submit the missing token.
func (p *Payee) Close() {
	p.earner.env.mutex.Lock()
	defer p.earner.env.mutex.Unlock()
	now, chains := time.Now(), p.chains
	p.close(now)
	p.earner.env.scheduleAt(p.earner.findBrokenPairDeadline(), now)
	// Only these deadlines can be new, and schedule would read every claim.
	for _, chain := range chains {
		if chain.isSubmittable() {
			p.earner.env.scheduleRedemption(p.earner.redeemer.findClaimDeadline(chain), now)
		}
	}
}

func (p *Payee) close(now time.Time) {
	if p.closed {
		return
	}
	e, isOwed := p.earner, p.countUnpaidBytes(0) > 0
	for _, chain := range p.chains {
		if !isOwed {
			e.redeemer.finalizeClaim(chain, now)
		}
	}
	if p.closed = true; isOwed {
		hasPaid := p.paidTokenCount >= e.env.config.Policy.WindowGrowthTokens
		e.recordNonpayment(nonpayment{payer: p.payer, newPayerBytes: p.countNewPayerBytes(), hasPaid: hasPaid, at: now})
		e.brokenPayees, p.closedAt = append(e.brokenPayees, p), now
	} else {
		p.chains = nil
	}
	e.payees = removeElement(e.payees, p)
}
