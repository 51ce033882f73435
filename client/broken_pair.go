package client

import (
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// A pair can break while tokens are in transit. So the payer submits its last token to the ledger, and a payee that
// is owed tokens waits for that before it finalizes the chain. Each side then reads the credited index in its reply.

// lastTokenTimeout is that wait. It is below Policy.MaxTokenAge by default, so it delays no final redemption beyond that.
const lastTokenTimeout = 30 * time.Second

// submitLastToken arranges to submit the last revealed token of chain on behalf of its payee.
func (o *opener) submitLastToken(chain *payerChain, now time.Time) {
	token := chain.tokens.AdvanceTo(chain.revealedIndex)
	o.redeemer.addPayerClaim(payword.Redemption{Terms: chain.terms, Anchor: chain.anchor, Index: chain.revealedIndex, Token: token}, now)
}

// finalizeBrokenPairs finalizes the chains of the broken pairs that have waited for lastTokenTimeout, or of all if the client is closing.
func (e *earner) finalizeBrokenPairs(now time.Time) {
	for len(e.brokenPayees) > 0 && (e.env.closing || isDue(e.findBrokenPairDeadline(), now)) {
		payee := e.brokenPayees[0]
		for _, chain := range payee.chains {
			if !chain.redemption.Final {
				chain.unsentSince = findEarliest(chain.unsentSince, payee.closedAt)
				e.redeemer.finalizeClaim(chain, now)
			}
		}
		e.brokenPayees = removeElement(e.brokenPayees, payee)
	}
}

// findBrokenPairDeadline returns when finalizeBrokenPairs next has work, or zero.
func (e *earner) findBrokenPairDeadline() time.Time {
	if len(e.brokenPayees) == 0 {
		return time.Time{}
	}
	return e.brokenPayees[0].closedAt.Add(lastTokenTimeout)
}
