package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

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
