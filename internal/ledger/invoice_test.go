package ledger

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// The ledger cannot tell a paid delivery from a pretended one. docs/finance.md states this bound.
func TestAllowanceThatIsPassedBetweenAccountsPaysInvoicesLessTheFeeOfEachPass(t *testing.T) {
	for passCount, expected := range []int64{0, 900_000, 810_000} {
		f := newOracleFixture(t)
		f.fundAccount(payer, payword.Allowance, 1_000_000)
		sender, receiver, amount := payer, payee, uint32(1_000_000)
		for range passCount {
			f.tariff.Price, f.tariff.Fee = amount, amount/10
			f.redeemChain(f.startDevice(sender).openChain(receiver, 1), 1, true)
			sender, receiver, amount = receiver, sender, amount-f.tariff.Fee
		}
		var paid int64
		for _, account := range []payword.AccountID{payer, payee} {
			paid += f.applyOperation(&op.PayInvoice{Account: account, Reference: f.makeReference(), Amount: 1_000_000}).Amount
		}
		expectEqual(t, "sum that both invoices received", paid, expected)
	}
}
