package pipeline

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestQuoteTableNeverReturnsAnOutdatedPeriod(t *testing.T) {
	var quotes quoteTable
	account := payword.AccountID{1}
	quotes.recordQuote(account, &op.AccountState{Balance: protocol.Balance{Cash: 1}, BillAmount: 1, BillPeriod: 1}, 1)
	quotes.recordQuote(account, &op.AccountState{BillPeriod: 2}, 1)
	testutil.RequireEqual(t, "period after a quote without a bill", quotes.findPeriod(account, 1), 2)
	testutil.RequireEqual(t, "period after another broker has led", quotes.findPeriod(account, 3), 0)
	quotes.recordQuote(payword.AccountID{2}, &op.AccountState{BillPeriod: 3}, 3)
	testutil.RequireEqual(t, "period after another account's quote", quotes.findPeriod(account, 3), 0)
}
