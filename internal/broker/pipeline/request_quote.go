package pipeline

import (
	"sync"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// maxQuoteCount bounds a quoteTable at about 10 MB. A full one starts again.
const maxQuoteCount = 1 << 18

// quoteTable holds the billing period of the latest quote of each account that could pay a bill. It stands in
// for a missing protocol.Purchase.BillPeriod. It is not replicated: without an entry, the period is not compared.
type quoteTable struct {
	mutex sync.Mutex
	// servingChanges is the shard's value for all of periods. After a change, another leader may have given later quotes.
	servingChanges uint64
	periods        map[payword.AccountID]uint32
}

func (t *quoteTable) recordQuote(account payword.AccountID, state *op.AccountState, servingChanges uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.periods == nil || t.servingChanges != servingChanges || len(t.periods) == maxQuoteCount {
		t.servingChanges, t.periods = servingChanges, map[payword.AccountID]uint32{}
	}
	if previous, found := t.periods[account]; found || state.BillAmount > state.BillSpent && state.Cash > 0 {
		t.periods[account] = max(previous, state.BillPeriod)
	}
}

// findPeriod returns 0 if the period of the account's latest quote is not known.
func (t *quoteTable) findPeriod(account payword.AccountID, servingChanges uint64) uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.servingChanges != servingChanges {
		return 0
	}
	return t.periods[account]
}

// encodeQuote is encodeEntitlementState, and records the quote.
func encodeQuote(w *worker, p *proposal, r *request, result *ledger.Result, c *codec.Codec) *protocol.Error {
	p.shard.quotes.recordQuote(r.account, &p.reads[r.first].state, p.shard.GetServingChanges())
	return encodeEntitlementState(w, p, r, result, c)
}

// proposePurchase gives a purchase without a period that of the account's latest quote.
// The digest stays that of the request, so a retry has its first outcome.
func proposePurchase(p *proposal, r *request) {
	operation := p.operations[r.first].Operation
	if purchase, lacksPeriod := operation.(*op.Purchase); lacksPeriod {
		// A quote has a period only from op.Version3.
		if period := p.shard.quotes.findPeriod(r.account, p.shard.GetServingChanges()); period != 0 {
			operation = &op.PurchaseInPeriod{Purchase: *purchase, BillPeriod: period}
		}
	}
	p.batch.Append(operation)
}
