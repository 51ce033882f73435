package pipeline

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var (
	startSessionDefinition = new(op.StartSession).Definition()
	normalDemand           = demand{priority: priorityNormal, cost: 1}
	urgentDemand           = demand{priority: priorityUrgent, cost: 1}
)

func decodeStartSession(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	r.definition = startSessionDefinition
	return urgentDemand, p.finishDecoding(r, c, &r.account)
}

func proposeStartSession(p *proposal, r *request) {
	p.batch.Append(&op.StartSession{Account: r.account})
}

func encodeSessionStarted(_ *worker, _ *proposal, _ *request, result *ledger.Result, c *codec.Codec) *protocol.Error {
	(&protocol.SessionStarted{Session: result.Session, Balance: result.Balance}).Transcode(c)
	return nil
}

func decodeAccountRead(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	p.addRead(r, nil)
	return normalDemand, p.finishDecoding(r, c, &r.account)
}

func decodeGetEntitlement(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	new(protocol.GetEntitlement).Transcode(c)
	return decodeAccountRead(p, r, c)
}

func encodeBalance(_ *worker, p *proposal, r *request, _ *ledger.Result, c *codec.Codec) *protocol.Error {
	p.reads[r.first].state.Balance.Transcode(c)
	return nil
}

func encodeEntitlementState(w *worker, p *proposal, r *request, _ *ledger.Result, c *codec.Codec) (failure *protocol.Error) {
	account := &p.reads[r.first].state
	state := protocol.EntitlementState{
		ExpiresAt: account.QualityExpiresAt, QualityPrice: p.tariff.QualityPrice,
		BillAmount: account.BillAmount, BillSpent: account.BillSpent, Balance: account.Balance,
		BillPeriod: account.BillPeriod, Frozen: account.Frozen,
	}
	// A clock that may be wrong must not hide an entitlement. The origin checks the expiry again.
	if now, isAgreed := w.pipeline.Clock.Read(); state.ExpiresAt > now.Unix() || state.ExpiresAt != 0 && !isAgreed {
		state.Entitlement, failure = w.signEntitlement(r.account, state.ExpiresAt, p.tariff.KeyID)
	}
	state.Transcode(c)
	return failure
}

func decodeSpend(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	var spend protocol.Spend
	spend.Transcode(c)
	p.addOperation(r, op.Request{Operation: ledger.NewSpend(r.account, &spend)})
	return normalDemand, p.finishDecoding(r, c, &r.account)
}

func decodePurchase(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	var purchase protocol.Purchase
	purchase.Transcode(c)
	p.addOperation(r, op.Request{Operation: ledger.NewPurchase(r.account, &purchase)})
	return normalDemand, p.finishDecoding(r, c, &r.account)
}

// lacksBillPeriod reports whether r is a purchase for the bill that names no period.
func (p *proposal) lacksBillPeriod(r *request) bool {
	if r.messageType != protocol.TypePurchase {
		return false
	}
	purchase, lacksPeriod := p.operations[r.first].Operation.(*op.Purchase)
	return lacksPeriod && purchase.Purpose == protocol.PurposeBill
}

// encodeSpent also encodes a protocol.Purchased.
func encodeSpent(w *worker, _ *proposal, r *request, result *ledger.Result, c *codec.Codec) (failure *protocol.Error) {
	spent := protocol.Spent{Balance: result.Balance}
	if result.ExpiresAt != 0 {
		spent.Entitlement, failure = w.signEntitlement(r.account, result.ExpiresAt, result.Tariff.KeyID)
	}
	spent.Transcode(c)
	return failure
}

func (w *worker) signEntitlement(account payword.AccountID, expiresAt int64, keyID uint16) (payword.Entitlement, *protocol.Error) {
	entitlement := payword.Entitlement{Account: account, ExpiresAt: expiresAt, KeyID: keyID}
	key := w.pipeline.Settings.Keys.FindKey(keyID)
	if key == nil {
		return entitlement, newUnsignedFailure(keyID)
	}
	entitlement.Sign(key.SigningKey)
	return entitlement, nil
}
