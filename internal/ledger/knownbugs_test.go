package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
)

func TestEscrowForACrashedPayeeReturnsWithinAnHour(t *testing.T) {
	f := newOracleFixture(t)
	f.fundAccount(payer, payword.Cash, 1e6)
	f.startDevice(payer).openChain(payee, 5)
	f.serveFor(time.Hour)
	var violation error
	if escrow := f.getBalance(payer).Escrow; escrow > 0 {
		violation = fmt.Errorf("escrow is %d after an hour", escrow)
	}
	testutil.ExpectBug(t, "K12", violation)
}
