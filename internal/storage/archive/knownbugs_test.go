package archive

import (
	"errors"
	"fmt"
	"testing"
	"time"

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

func TestStoppedBackupNoticesARollbackBeforeTheUpgrade(t *testing.T) {
	var violation error
	if err := fetchAfterRollback(t, (*testCluster).upgradeShards, func(*testCluster) {}, time.Minute); !errors.Is(err, ErrRolledBack) {
		testutil.RequireNoError(t, err)
		violation = errors.New("the backup follows shards of an earlier ledger version that were rolled back and have passed its entry counts since")
	}
	testutil.ExpectBug(t, "K77", violation)
}

// The clocks return to the time of the disks, as those of a virtual machine's snapshot can.
func TestStoppedBackupNoticesARollbackWithoutAPause(t *testing.T) {
	var violation error
	if err := fetchAfterRollback(t, (*testCluster).upgradeToLatest, func(*testCluster) {}, time.Second); !errors.Is(err, ErrRolledBack) {
		testutil.RequireNoError(t, err)
		violation = errors.New("the backup follows shards that were rolled back, and restarted within 3 s of their last entry")
	}
	testutil.ExpectBug(t, "K77", violation)
}
