package client

import (
	"github.com/novellastream/chunkpay/protocol"
)

// Only a payee can close a chain early, so one that never serves keeps the chain's tokens
// in escrow until the seal. The exposure is the escrow of all chains whose payee has been
// paid fewer than protocol.ProofChunkCount tokens, and the client limits it.

const (
	// exposureShareDivisor limits one such chain to a share of what the limit leaves.
	exposureShareDivisor = 4
	// suspectChainLength limits such a chain to a candidate with protocol.StandingSuspect, and
	// minProvenChainLength is what one with protocol.StandingProven gets beyond the limit.
	suspectChainLength, minProvenChainLength = 16, 32
	// Such a chain to any other candidate halves with each failure beyond toleratedFailureCount.
	toleratedFailureCount, maxFailureCount = 1, 4
)

// exposure is the part of the exposure that no open Payer holds.
type exposure struct {
	// closedTokens is an upper bound on that part. The first balance sets it to the escrow of
	// earlier sessions and other devices, whose payees the client does not know.
	closedTokens  int64
	isInitialized bool
	// failureCount rises with each abandoned pair whose payee did not serve, and falls with
	// each payee that does.
	failureCount int
}

func (p *Payer) hasProvenPayee() bool { return p.paidTokenCount >= protocol.ProofChunkCount }

func (p *Payer) recordPaidTokens(tokenCount int) {
	wasProven := p.hasProvenPayee()
	if p.paidTokenCount += tokenCount; !wasProven && p.hasProvenPayee() {
		p.opener.exposure.failureCount = max(p.opener.exposure.failureCount-1, 0)
	}
}

func (p *Payer) countEscrowTokens() (tokenCount int64) {
	for _, chain := range p.chains {
		tokenCount += int64(chain.terms.Length)
	}
	return tokenCount
}

// recordClosedPayer precedes the removal of payer's chains.
func (e *exposure) recordClosedPayer(payer *Payer, isAbandoned bool) {
	if payer.hasProvenPayee() {
		return
	}
	if e.closedTokens += payer.countEscrowTokens(); isAbandoned && len(payer.chains) > 0 {
		e.failureCount = min(e.failureCount+1, maxFailureCount)
	}
}

// computeExposureRoom returns the tokens by which the exposure may grow. It requires a balance.
func (o *opener) computeExposureRoom() int64 {
	var openTokens, unprovenTokens int64
	for _, payer := range o.payers {
		if openTokens += payer.countEscrowTokens(); !payer.hasProvenPayee() {
			unprovenTokens += payer.countEscrowTokens()
		}
	}
	// The ledger's escrow shows how much honest payees have released.
	funds, e := o.env.computeFunds(), &o.exposure
	if otherTokens := max(funds.EscrowTokens-openTokens, 0); !e.isInitialized || otherTokens < e.closedTokens {
		e.closedTokens, e.isInitialized = otherTokens, true
	}
	policy := &o.env.config.Policy
	limit := max((funds.AvailableTokens+funds.EscrowTokens)/int64(policy.BalanceShareDivisor), exposureShareDivisor*int64(policy.ChainLength))
	return limit - e.closedTokens - unprovenTokens
}

// limitUnprovenChain returns the longest chain for payer, whose payee has not served yet.
// orderedTokens is the length of the chains that precede it in the same request.
func (o *opener) limitUnprovenChain(payer *Payer, length, orderedTokens int) int {
	limited := length
	if o.env.hasBalance {
		limited = int(min(int64(length), (o.computeExposureRoom()-int64(orderedTokens))/exposureShareDivisor))
	}
	switch payer.standing {
	case protocol.StandingProven:
		return max(limited, min(length, minProvenChainLength))
	case protocol.StandingSuspect:
		return min(limited, suspectChainLength)
	default:
		return min(limited, length>>max(o.exposure.failureCount-toleratedFailureCount, 0))
	}
}

// CanFundUnproven reports whether payees that have not served hold less of the account's
// escrow than the client allows: the balance divided by Policy.BalanceShareDivisor, and at
// least four times Policy.ChainLength.
// While they do not, make offers only to candidates with protocol.StandingProven.
func (c *Client) CanFundUnproven() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.hasBalance || c.opener.computeExposureRoom() >= minChainLength
}
