package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ErrUnfunded reports bytes that the commitments of a pair do not cover.
var ErrUnfunded = errors.New("client: the pair has too few funded tokens")

const (
	// minRateInterval keeps the first chunks of a pair from dominating its rate.
	minRateInterval = 15 * time.Second
	// maxRetiredChains limits the finished chains that a Payer keeps for Abandon.
	maxRetiredChains = 2
)

// Payment reveals the token at Index of a chain, and so every token below it.
type Payment struct {
	Chain payword.ChainID
	Index uint16
	Token payword.Token
}

// Transcode implements the binary encoding.
func (p *Payment) Transcode(c *codec.Codec) {
	p.Chain.Transcode(c)
	c.Uint16(&p.Index)
	c.Array(p.Token[:])
}

// MarshalBinary returns the encoding that peers exchange.
func (p *Payment) MarshalBinary() ([]byte, error) { return codec.Append(nil, p), nil }

// UnmarshalBinary decodes the result of MarshalBinary.
func (p *Payment) UnmarshalBinary(data []byte) error { return codec.Decode(data, p) }

// payerChain is a committed chain. Its tokens never leave memory unrevealed, so
// no copy of a wallet can spend them.
type payerChain struct {
	// Invariant: revealedIndex <= terms.Length, and is 0 unless taken.
	revealedIndex uint16
	taken         bool
	// expiring marks a chain whose handle the payee has replaced twice.
	expiring bool
	anchor   payword.Anchor
	// signed is nil once a token is revealed, since the chain can then no longer be released.
	signed *batchSignature
	tokens payword.Chain
	terms  payword.Terms
}

// batchSignature is the part of a commitment that a redemption does not need.
type batchSignature struct {
	proof     []payword.Digest
	signature payword.Signature
	leafIndex uint8
}

// buildCommitment requires that no token is revealed.
func (c *payerChain) buildCommitment() *payword.Commitment {
	return &payword.Commitment{Terms: c.terms, Anchor: c.anchor, LeafIndex: c.signed.leafIndex, Proof: c.signed.proof, Signature: c.signed.signature}
}

func (c *payerChain) countRemaining() int { return int(c.terms.Length - c.revealedIndex) }

// Payer is the paying side of one pair.
type Payer struct {
	opener *opener
	peer   PeerID
	payee  payword.Handle
	// standing is the tracker's, from the time of the introduction.
	standing protocol.Standing
	notify   func()
	// firstPaidAt is the time of the first call of Pay.
	firstPaidAt time.Time

	// chains are spent in order, and each has tokens left.
	chains, retiredChains []*payerChain
	paidTokenCount        int
	// prepaidBytes is the unused part of the last token.
	prepaidBytes int

	// replacedAt is when a chain was last marked as expiring.
	replacedAt time.Time
	// openDueAt is when the next chain must be requested, or zero.
	openDueAt time.Time
	// isDeferred makes the request for the next chain join any frame.
	isDeferred      bool
	opening, closed bool
	// shortLength is the length of the last chain if a limit shortened it, else 0.
	shortLength uint16
	refusal     *Error

	// Most pairs have only one chain. It is stored inline, so that a payment reads one object.
	chainsStorage [1]*payerChain
	firstChain    payerChain
}

// addChain appends the chain of tokens, on which the ledger has signed commitment.
func (p *Payer) addChain(tokens *payword.Chain, commitment *payword.Commitment) {
	chain := &p.firstChain
	if p.chains == nil {
		p.chains = p.chainsStorage[:0]
	} else {
		chain = new(payerChain)
	}
	*chain = payerChain{
		tokens: *tokens, terms: commitment.Terms, anchor: commitment.Anchor,
		signed: &batchSignature{commitment.Proof, commitment.Signature, commitment.LeafIndex},
	}
	p.chains = append(p.chains, chain)
}

// NewPayer starts the paying side of a pair and requests its first chain. The
// client calls notify, which may be nil, when TakeCommitments or Err has a new
// result. Client.Offer does the same and also signals the candidate.
func (c *Client) NewPayer(candidate Candidate, notify func()) *Payer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	payer := c.opener.newPayer(candidate, notify)
	payer.openDueAt = now
	c.schedule(now)
	return payer
}

// NewStandbyPayer is NewPayer, but the request for the first chain waits for a frame
// that leaves anyway, at most 55 s, or for RequestFunds.
func (c *Client) NewStandbyPayer(candidate Candidate, notify func()) *Payer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	payer := c.opener.newPayer(candidate, notify)
	payer.isDeferred = true
	if c.connection.link != nil {
		c.scheduleAt(c.times.PeriodicAt(), now)
	}
	return payer
}

// RequestFunds sends a waiting request for a chain within delay, or after the pause that
// an overloaded service causes.
func (p *Payer) RequestFunds(delay time.Duration) {
	env := p.opener.env
	env.mutex.Lock()
	defer env.mutex.Unlock()
	if now := time.Now(); p.isDeferred && !p.closed {
		p.openDueAt = findEarliest(p.openDueAt, env.times.FindPairTime(now.Add(delay)))
		env.scheduleAt(p.openDueAt, now)
	}
}

func (o *opener) newPayer(candidate Candidate, notify func()) *Payer {
	payer := &Payer{opener: o, peer: candidate.Peer, payee: candidate.Handle, standing: candidate.Standing, notify: notify, closed: o.env.closing}
	if !payer.closed {
		o.payers = append(o.payers, payer)
	}
	return payer
}

func (o *opener) closePayers(now time.Time, abandoned bool) {
	for len(o.payers) > 0 {
		o.payers[0].close(now, abandoned)
	}
}

// TakeCommitments returns the commitments that no earlier call returned. Call it
// only while the peer connection is up, and send them before any later Payment.
func (p *Payer) TakeCommitments() []*payword.Commitment {
	p.opener.env.mutex.Lock()
	defer p.opener.env.mutex.Unlock()
	var commitments []*payword.Commitment
	for _, chain := range p.chains {
		if !chain.taken {
			chain.taken = true
			commitments = append(commitments, chain.buildCommitment())
		}
	}
	for len(commitments) > 0 && len(p.chains) > 1 && p.chains[0].expiring {
		p.retireChain()
	}
	return commitments
}

// FundedBytes returns the number of bytes that the taken commitments still cover.
func (p *Payer) FundedBytes() int64 {
	p.opener.env.mutex.Lock()
	defer p.opener.env.mutex.Unlock()
	return p.countFundedBytes()
}

func (p *Payer) countFundedBytes() int64 {
	byteCount := int64(p.prepaidBytes)
	for _, chain := range p.chains {
		if chain.taken {
			byteCount += int64(chain.countRemaining()) * payword.ChunkSize
		}
	}
	return byteCount
}

// Err returns why the last request for a chain was refused, or nil if it was
// not. The Payer repeats the request with back-off until it is closed.
func (p *Payer) Err() error {
	p.opener.env.mutex.Lock()
	defer p.opener.env.mutex.Unlock()
	if p.refusal == nil {
		return nil
	}
	return p.refusal
}

// Pay accounts for bytes that were received and verified against the manifest,
// and returns the payments now owed: one token for each started 256 KiB of the
// pair's total. It pays nothing and returns ErrUnfunded beyond FundedBytes.
func (p *Payer) Pay(verifiedBytes int) ([]Payment, error) {
	// Once this call is inlined, the usual result stays on the caller's stack.
	return p.appendPayments(make([]Payment, 0, 1), verifiedBytes)
}

func (p *Payer) appendPayments(payments []Payment, verifiedBytes int) ([]Payment, error) {
	p.opener.env.mutex.Lock()
	defer p.opener.env.mutex.Unlock()
	if p.closed {
		return nil, ErrClosed
	}
	if fundedBytes := p.countFundedBytes(); verifiedBytes < 0 || int64(verifiedBytes) > fundedBytes {
		return nil, fmt.Errorf("%w: %d bytes verified, %d funded", ErrUnfunded, verifiedBytes, fundedBytes)
	}
	now := time.Now()
	p.firstPaidAt = findEarliest(p.firstPaidAt, now)
	for p.prepaidBytes -= verifiedBytes; p.prepaidBytes < 0; {
		chain := p.chains[0]
		tokenCount := min(int(payword.CountTokens(int64(-p.prepaidBytes))), chain.countRemaining())
		chain.revealedIndex, chain.signed = chain.revealedIndex+uint16(tokenCount), nil
		p.recordPaidTokens(tokenCount)
		p.opener.env.stats.TokensPaid += int64(tokenCount)
		p.opener.env.stats.CreditPaid += int64(tokenCount) * int64(chain.terms.Price)
		p.prepaidBytes += tokenCount * payword.ChunkSize
		payments = append(payments, Payment{
			Chain: chain.terms.Chain, Index: chain.revealedIndex, Token: chain.tokens.AdvanceTo(chain.revealedIndex),
		})
		if chain.countRemaining() == 0 {
			p.retireChain()
		}
	}
	if p.requestChainIfLow(now); len(payments) == 0 {
		return nil, nil
	}
	return payments, nil
}

func (p *Payer) retireChain() {
	if len(p.retiredChains) == maxRetiredChains {
		p.retiredChains = slices.Delete(p.retiredChains, 0, 1)
	}
	p.retiredChains = append(p.retiredChains, p.chains[0])
	p.chains = slices.Delete(p.chains, 0, 1)
}

// estimateTokens returns the tokens that the pair spends in duration at its mean rate.
func (p *Payer) estimateTokens(duration time.Duration, now time.Time) int {
	return int(float64(p.paidTokenCount) * float64(duration) / float64(max(now.Sub(p.firstPaidAt), minRateInterval)))
}

// countUsableChains returns the chains that are not expiring, and their remaining tokens.
func (p *Payer) countUsableChains() (chainCount, tokenCount int) {
	for _, chain := range p.chains {
		if !chain.expiring {
			chainCount++
			tokenCount += chain.countRemaining()
		}
	}
	return chainCount, tokenCount
}

// hasOutageReserve reports whether the pairs in use together are funded for Policy.OutageReserve.
func (o *opener) hasOutageReserve(now time.Time) bool {
	surplusCount := 0
	for _, payer := range o.payers {
		if _, tokenCount := payer.countUsableChains(); payer.paidTokenCount > 0 {
			surplusCount += tokenCount - payer.estimateTokens(o.env.config.Policy.OutageReserve, now)
		}
	}
	return surplusCount > 0
}

// requestChainIfLow lets the next chain join any frame from one period before the current one
// would no longer last through an outage. It forces a frame only if the other pairs cannot make
// up for that, or the chain is about to end. A pair has at most two usable chains.
func (p *Payer) requestChainIfLow(now time.Time) {
	if p.opening || !p.openDueAt.IsZero() {
		return
	}
	chainCount, remainingCount := p.countUsableChains()
	policy := &p.opener.env.config.Policy
	reserveCount := max(p.estimateTokens(policy.OutageReserve, now), policy.MaxUnpaidChunks)
	renewalCount := reserveCount + p.estimateTokens(min(policy.OutageReserve, ExchangeInterval), now)
	if p.shortLength > 0 {
		// A limit has shortened the chain, and a full reserve would defeat that limit.
		reserveCount, renewalCount = min(reserveCount, int(p.shortLength)/2), min(renewalCount, int(p.shortLength)*7/8)
	}
	switch {
	case chainCount >= 2 || p.isDeferred && len(p.chains)+len(p.retiredChains) == 0:
	case remainingCount <= reserveCount && (remainingCount <= reserveCount/4 || !p.opener.hasOutageReserve(now)):
		p.openDueAt = now
		p.opener.env.schedule(now)
	case !p.isDeferred && p.hasProvenPayee() && remainingCount <= renewalCount:
		p.isDeferred = true
		p.opener.env.schedule(now)
	}
}

// SetPayee records the current handle of the payee, under which later chains are
// opened. A chain survives one change of handle, and is replaced after the next.
// A handle of another account is ignored.
func (p *Payer) SetPayee(handle payword.Handle) {
	p.opener.env.mutex.Lock()
	defer p.opener.env.mutex.Unlock()
	if p.closed || handle == p.payee || handle.Account != p.payee.Account {
		return
	}
	// Honest handles change once in a rotation period. Following faster changes
	// would let a payee move ever more of the payer's funds into escrow.
	now := time.Now()
	if now.Sub(p.replacedAt) >= getSpendWindow(&p.opener.env.welcome.Parameters)/rotationsPerWindow/2 {
		for _, chain := range p.chains {
			if chain.terms.Payee != p.payee {
				chain.expiring, p.replacedAt = true, now
			}
		}
	}
	p.payee = handle
	p.requestChainIfLow(now)
}

// SetPeer records the payee's current address at the gateway, to which unused
// commitments are released.
func (p *Payer) SetPeer(peer PeerID) {
	p.opener.env.mutex.Lock()
	defer p.opener.env.mutex.Unlock()
	p.peer = peer
}

// SetNotify replaces the callback of NewPayer, for a pair that another part of the application takes over.
func (p *Payer) SetNotify(notify func()) {
	p.opener.env.mutex.Lock()
	defer p.opener.env.mutex.Unlock()
	p.notify = notify
}

// Close ends a pair whose payee has confirmed the last payment, or that never connected. It
// releases the commitments that were not taken.
func (p *Payer) Close() { p.lockAndClose(false) }

// Abandon ends a pair whose payee may have missed a commitment or a payment. It releases all unused
// commitments, and submits the last revealed tokens to the ledger, whose reply corrects Stats.CreditPaid.
func (p *Payer) Abandon() { p.lockAndClose(true) }

func (p *Payer) lockAndClose(abandoned bool) {
	p.opener.env.mutex.Lock()
	defer p.opener.env.mutex.Unlock()
	now := time.Now()
	hasWork := abandoned || slices.ContainsFunc(p.chains, func(chain *payerChain) bool { return !chain.taken })
	if p.close(now, abandoned); hasWork {
		p.opener.env.schedule(now)
	}
}

func (p *Payer) close(now time.Time, abandoned bool) {
	if p.closed {
		return
	}
	o := p.opener
	o.exposure.recordClosedPayer(p, abandoned)
	for _, chain := range slices.Concat(p.retiredChains, p.chains) {
		if !chain.taken || abandoned && chain.revealedIndex == 0 {
			o.releaseCommitment(p.peer, chain.buildCommitment(), now)
		} else if abandoned {
			o.submitLastToken(chain, now)
		}
	}
	// A payee that never received a commitment has left no chain open, and after Suspend the fault is the payer's.
	if abandoned && !o.env.closing && (p.paidTokenCount > 0 || len(p.chains) > 0 && p.chains[0].taken) {
		o.recordAbandonedPayee(p.payee.Account)
	}
	p.closed, p.chains, p.retiredChains, p.prepaidBytes = true, nil, nil, 0
	o.payers = removeElement(o.payers, p)
	if !o.hasFundedPayer() {
		o.env.applyEvent(timing.PairsLost{}, now)
	}
}
