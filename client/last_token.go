package client

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// A pair can break while tokens are in transit, and the ledger tells neither side a chain's final index.
// So the payer repeats its last token in a release, and a payee that is owed tokens waits for that before
// it finalizes the chain. Both then count the tokens that the ledger credits.

// lastTokenTimeout is the longest such wait. It is below Policy.MaxTokenAge by default, so it delays
// no final redemption beyond that.
const lastTokenTimeout = 30 * time.Second

// releaseUsedChain submits the last revealed token of chain to the ledger, and sends it to the payee at peer.
func (o *opener) releaseUsedChain(peer PeerID, chain *payerChain, now time.Time) {
	payment := Payment{Chain: chain.terms.Chain, Index: chain.revealedIndex, Token: chain.tokens.AdvanceTo(chain.revealedIndex)}
	o.redeemer.addPayerClaim(payword.Redemption{Terms: chain.terms, Anchor: chain.anchor, Index: payment.Index, Token: payment.Token}, now)
	// Gateways relay only a commitment, and may submit its anchor. The payee already has the signature.
	commitment := payword.Commitment{Terms: chain.terms, Anchor: chain.anchor}
	copy(commitment.Signature[:], codec.Append(nil, &payment))
	o.swarm.queueRelease(peer, &commitment, now)
	o.swarm.signalDeadline = findEarliest(o.swarm.signalDeadline, o.env.pairing.postpone(now))
}

// acceptLastToken accepts the payment in the release of a chain that belongs to a pair of payer. It
// reports whether there is such a chain. An open pair keeps its chain, since more tokens may be in transit.
func (e *earner) acceptLastToken(release *payword.Commitment, payer payword.AccountID, now time.Time) bool {
	for _, payee := range append(slices.Clip(e.payees), e.brokenPayees...) {
		chain := payee.findChain(release.Terms.Chain)
		// Only the first release counts, since a false token costs up to payword.MaxChainLength hashes.
		if chain == nil || payee.payer != payer || chain.isReleased {
			continue
		}
		var payment Payment
		decoder := codec.NewDecoder(release.Signature[:])
		if payment.Transcode(&decoder); payment.Chain == release.Terms.Chain {
			newTokenCount, _ := e.redeemer.acceptPayment(chain, &payment, now) // A false token adds none.
			payee.paidTokenCount += newTokenCount
		}
		if chain.isReleased = true; payee.closed {
			e.redeemer.finalizeClaim(chain, now)
		}
		return true
	}
	return false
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
