package archive

import (
	"errors"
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

func TestStoppedBackupNoticesARollback(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.runSteps(100)
	rollBack := c.captureDisks()
	c.runSteps(100)
	c.backUp(directory)
	rollBack()
	c.runSteps(1000)
	var violation error
	c.updateArchive(directory, func(writer *Writer) {
		if err := writer.Fetch(t.Context(), c); !errors.Is(err, ErrRolledBack) {
			testutil.RequireNoError(t, err)
			violation = errors.New("the backup follows shards that were rolled back and have passed its entry counts since")
		}
	})
	testutil.ExpectBug(t, "K77", violation)
}
