package ledger

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// The payee may hold tokens that it has not redeemed, so the escrow must stay for both windows.
func TestEscrowForACrashedPayeeReturnsAtTheSeal(t *testing.T) {
	f := newOracleFixture(t)
	f.fundAccount(payer, payword.Cash, 1e6)
	f.startDevice(payer).openChain(payee, 5)
	f.serveFor(25 * time.Hour)
	expectEqual(t, "escrow at the end of both windows", f.getBalance(payer).Escrow, 500)
	f.serveFor(30 * time.Minute)
	expectEqual(t, "cash after the seal", f.getBalance(payer).Cash, 1e6)
}
