package history

import (
	"context"
	"math/rand/v2"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// drawSequence returns the identity of the next open. Half of the opens use a session
// that the device has named, and a fifth of those start a new one.
func (d *device) drawSequence() (payword.SessionID, uint32) {
	if drawPercent(d.random, 50) {
		d.sequence++
		return d.session, d.sequence
	}
	if d.firstOpen == nil || drawPercent(d.random, 20) {
		d.namedSession, d.namedSequence, d.firstOpen = payword.NewClientSession(), 0, nil
	}
	d.namedSequence++
	return d.namedSession, d.namedSequence
}

// sendOpen sends open to payee as an Open, a ReleaseOpen or a Join.
func (d *device) sendOpen(ctx context.Context, open *protocol.Open, payee int) *Operation {
	isNamed := open.Session.IsClientSession()
	o := d.addOwnOperation(Operation{Kind: KindOpen, Open: open, IsReleased: drawPercent(d.random, 15)})
	if o.startsNamedSession() && len(open.Chains) == 1 {
		// A gateway releases the chain of a join whose connection ends before the reply.
		o.JoinPayee, o.IsReleased = &payee, true
	}
	if d.sendWrite(ctx, o); o.JoinPayee != nil && o.isAcknowledged() {
		d.sendUntilDefinite(ctx, d.random, o, 0)
	}
	switch {
	case !isNamed:
	case !o.isAcknowledged():
		d.firstOpen = nil
	case open.Sequence == 1:
		d.firstOpen = open
	case drawPercent(d.random, 20):
		d.sendWrite(ctx, d.addOwnOperation(Operation{Kind: KindOpen, Open: d.firstOpen, Invalid: "it is a delayed copy of the open that started its session"}))
	}
	return o
}

// retireChains lets the payee of chains leave at times, keeping only some. The payer
// then tries to finalize all of them. It returns the chains that the payee keeps.
func (d *device) retireChains(ctx context.Context, chains []*heldChain) (kept []*heldChain) {
	if len(chains) == 0 || drawPercent(d.random, 75) {
		return chains
	}
	payee, retirement := chains[0].payee, &protocol.RetireHandles{Nonces: []payword.Nonce{chains[0].terms.Payee.Nonce}}
	kept = chains[:d.random.IntN(len(chains)+1)]
	for _, chain := range kept {
		retirement.Kept = append(retirement.Kept, chain.terms.Chain)
	}
	retiredAt := d.readClock()
	d.retireHandles(ctx, d.random, payee, retirement)
	// Neither another device of the payee nor the payer itself can give up a kept chain.
	d.retireHandles(ctx, d.random, payee, &protocol.RetireHandles{Nonces: []payword.Nonce{payword.NewHandle(d.logins[payee].id).Nonce}})
	d.retireHandles(ctx, d.random, d.account, &protocol.RetireHandles{Nonces: retirement.Nonces})
	for index, chain := range chains {
		o := d.addRedemption(payee, d.account, "the payer marked it final, and the payee has kept it", chain.buildRedemption(0, true))
		if index >= len(kept) {
			o.Invalid, o.Permission = "", retirement
			if chain.isReleased {
				// The gateway sends the same redemption, and nobody sees its reply.
				o.Attempts = []Attempt{{Endpoint: "gateway", Call: retiredAt, Return: retiredAt, Code: protocol.CodeUnknown}}
			}
		}
		d.sendWrite(ctx, o)
	}
	return kept
}

func (r *recorder) retireHandles(ctx context.Context, random *rand.Rand, account int, retirement *protocol.RetireHandles) {
	r.sendUntilDefinite(ctx, random, r.addOperation(&Operation{Kind: KindRetire, Account: account, Sender: account, Retire: retirement}), 0)
}
