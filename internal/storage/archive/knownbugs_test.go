package archive

import (
	"errors"
	"fmt"
	"slices"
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

// A restore from an older copy discards archived entries as an override does.
func TestEventsKeepTheReferenceOfADiscardedWrite(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeToLatest()
	c.backUp(directory)
	older := copyArchive(t, directory)
	c.writeTexts(testPayer, "discarded")
	c.backUp(directory)
	hasReference := func() bool {
		return slices.ContainsFunc(testutil.Must(c.listEvents(directory, EventCursor{})), func(event Event) bool { return event.Reference != "" })
	}
	testutil.RequireEqual(t, "presence of the reference before the loss", hasReference(), true)
	c.restore(older, RestoreOptions{})
	c.runSteps(100)
	c.backUp(directory)
	var violation error
	if !hasReference() {
		violation = errors.New("the event of the discarded deposit has only the digest of its reference")
	}
	testutil.ExpectBug(t, "K221", violation)
}
