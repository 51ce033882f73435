package archive

import (
	"os"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// restoreBeforeASettlement restores an archive that ends between a final redemption and its settlement.
func restoreBeforeASettlement(t *testing.T) (c *testCluster, directory string) {
	c, directory = newFundedCluster(t)
	terms, _ := c.openChain(testPayer, testPayee)
	c.redeemChain(terms, 10, true)
	c.backUp(directory)
	c.restore(directory, RestoreOptions{})
	return c, directory
}

func listKinds(events []Event) (kinds []ledger.EventKind) {
	for _, event := range events {
		kinds = append(kinds, event.Kind)
	}
	return kinds
}

func TestEventsHaveTheSettlementsOfARestoreAndNoGap(t *testing.T) {
	t.Parallel()
	c, directory := restoreBeforeASettlement(t)
	before := testutil.Must(c.listEvents(directory, EventCursor{}))
	c.deliverAllSettlement()
	c.backUp(directory)
	expected := []ledger.EventKind{ledger.EventDeposited, ledger.EventEscrowed, ledger.EventSettled}
	if kinds := listKinds(testutil.Must(c.listEvents(directory, EventCursor{}))); !slices.Equal(kinds, expected) {
		t.Errorf("the events are %v, expected %v", kinds, expected)
	}
	if kinds := listKinds(testutil.Must(c.listEvents(directory, before[len(before)-1].Cursor))); !slices.Equal(kinds, expected[2:]) {
		t.Errorf("the events after the last cursor before the restore are %v, expected %v", kinds, expected[2:])
	}
	c.expectAudit(directory, 0)
	testutil.RequireEqual(t, "reported gap count", c.listReports(directory)[0].EntryGapCount, 0)
	testutil.RequireEqual(t, "count of files of the restored state", len(listFiles(t, directory, restoredDirectoryName)), 0)
}

func TestGapAfterARestoreIsDeclaredIfEntriesAreMissing(t *testing.T) {
	t.Parallel()
	for name, breakContinuation := range map[string]func(c *testCluster, directory string){
		"the brokers have dropped the entries": func(c *testCluster, _ string) { c.dropRecords() },
		"the restored state is damaged": func(c *testCluster, directory string) {
			testutil.RequireNoError(c.t, os.Truncate(listFiles(c.t, directory, restoredDirectoryName+"/*.snapshot")[0], 100))
		},
		"a later restore is abandoned": func(c *testCluster, directory string) {
			testutil.RequireNoError(c.t, c.tryRestoreUntil(directory, RestoreOptions{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, directory := restoreBeforeASettlement(t)
			c.deliverAllSettlement()
			breakContinuation(c, directory)
			c.backUp(directory)
			testutil.RequireEqual(t, "presence of a gap", slices.Contains(listKinds(testutil.Must(c.listEvents(directory, EventCursor{}))), EventGap), true)
			testutil.RequireEqual(t, "reported gap count", c.listReports(directory)[0].EntryGapCount, 1)
			testutil.RequireNoError(t, tryAudit(t, directory))
		})
	}
}
