package archive

import (
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestRestoreLeavesNoCreditWithoutAPayer(t *testing.T) {
	c, directory := newFundedCluster(t)
	c.backUp(directory)
	terms, _ := c.openChain(testPayer, testPayee)
	c.redeemChain(terms, 7, false)
	c.fetchOneShard(directory, 1)
	var violation error
	if held := c.restore(directory, RestoreOptions{}).Audit.Totals.Liability().Cash; held > payerFunds {
		violation = fmt.Errorf("the accounts hold %d, of %d deposited", held, payerFunds)
	}
	testutil.ExpectBug(t, "K15", violation)
}
