package client

import (
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Only a payee can finalize a chain, and only one whose commitment it has seen. A payee
// that leaves therefore retires its handles, and a payer cancels each commitment that it
// releases. The ledger accepts the cancellation if the payee has retired its handle
// without listing the chain (journal/decisions/session-endings.md).

const (
	// A cancellation joins any frame after minCancellationAge, by which time the retirement of a payee
	// that left with the pair has reached the ledger. It forces one at maxCancellationAge, which is
	// within the time for which the ledger keeps that retirement.
	minCancellationAge = 2 * time.Second
	maxCancellationAge = ExchangeInterval + minCancellationAge
)

// retireHandles stops accepting tokens under the current handles, and returns the message
// that says so, or nil if there is none to send. No payee may be open.
func (e *earner) retireHandles() *protocol.RetireHandles {
	retirement := &protocol.RetireHandles{Kept: e.redeemer.listEarnedChains()}
	for _, handle := range e.handles {
		if !handle.retired {
			handle.retired, retirement.Nonces = true, append(retirement.Nonces, handle.nonce)
		}
	}
	if len(retirement.Nonces) == 0 || len(retirement.Kept) > protocol.MaxKeptChains {
		return nil
	}
	retirement.Nonces = retirement.Nonces[max(len(retirement.Nonces)-protocol.MaxRetiredNonces, 0):]
	return retirement
}

// renewHandle replaces the current handle if it is retired.
func (e *earner) renewHandle(now time.Time) {
	if e.handles.getCurrent().retired {
		e.handles = append(e.handles, newHandleState(now))
		e.publishHandle(now)
	}
}

func (r *redeemer) listEarnedChains() (chains []payword.ChainID) {
	for _, claim := range r.claims {
		if claim.source == SourceEarned {
			chains = append(chains, claim.redemption.Terms.Chain)
		}
	}
	return chains
}

// cancelCommitment arranges one attempt to finalize an unused chain as its payer.
func (r *redeemer) cancelCommitment(commitment *payword.Commitment, now time.Time) {
	r.addPayerClaim(payword.Redemption{Terms: commitment.Terms, Anchor: commitment.Anchor, Token: commitment.Anchor.Token, Final: true}, now)
}

func (c *claim) isCancellation() bool { return c.source == SourcePayer && c.redemption.Final }

// retireHandles lets payers free the chains that they opened for this process and that
// it will never see. A viewer that has offered no upload has none.
func (c *Client) retireHandles(now time.Time) {
	if !c.earner.hadPayee && !c.swarm.hasOfferedUpload || c.connection.link == nil {
		return
	}
	if retirement := c.earner.retireHandles(); retirement != nil {
		c.earner.retiring, c.earner.hadPayee, c.swarm.hasOfferedUpload = true, false, false
		// One attempt is enough for a message whose loss only delays a refund.
		c.requests.startRequest(now, retirement, new(protocol.HandlesRetired), func(Timing, *Error) { c.earner.retiring = false }).once = true
	}
}
