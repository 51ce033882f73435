package archive

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// depositRange deposits each amount from first to last on shard 0, in an entry of its own.
func (c *testCluster) depositRange(first, last int64) {
	for amount := first; amount <= last; amount++ {
		c.now = c.now.Add(time.Millisecond)
		c.applyBatch(0, func(b *ledger.Batch) {
			b.Append(&op.Deposit{Account: testPayer, Reference: op.Reference{byte(amount)}, Amount: amount, Class: payword.Cash})
		})
	}
}

func TestEventsResumeAfterTheRetentionHasDeletedAFork(t *testing.T) {
	t.Parallel()
	// Each function is called before the writes that the fork discards, and returns the fork.
	prepareRestore := func(c *testCluster, directory string) func() {
		older := copyArchive(c.t, directory)
		return func() { c.restore(older, RestoreOptions{}) }
	}
	for name, prepareFork := range map[string]func(c *testCluster, directory string) func(){
		"restore": prepareRestore, "restore without steps": prepareRestore, "abandoned restore": (*testCluster).restoreTentatively,
		"rollback": func(c *testCluster, _ string) func() { return c.captureDisks() },
	} {
		t.Run(name, func(t *testing.T) {
			c, directory := newTestCluster(t, 1), t.TempDir()
			c.now = time.Now().Add(-time.Minute)
			if strings.HasPrefix(name, "restore") {
				c.upgradeToLatest()
			} else {
				c.upgradeToVersion(op.Version4)
			}
			c.depositRange(1, 3)
			c.backUp(directory)
			fork := prepareFork(c, directory)
			c.depositRange(4, 40)
			c.backUp(directory)
			events := testutil.Must(c.listEvents(directory, EventCursor{}))
			cursor := events[len(events)-1].Cursor

			fork()
			c.now = c.now.Add(10 * time.Second)
			c.depositRange(41, 100)
			if !strings.HasPrefix(name, "restore") {
				c.followFork(directory)
			}
			c.backUp(directory)
			setAge(t, directory, "shard-*/*/*.snapshot", 2*DefaultRetention)
			c.backUp(directory)
			stored := c.openArchive(directory).shards[0]
			testutil.RequireEqual(t, "first retained timeline", stored.entries.retainedFrom.Timeline, cursor.Timeline+1)
			if name == "restore without steps" {
				stored.history.catalog.TimeSteps = nil
				testutil.RequireNoError(t, stored.history.storeCatalog(stored.history.catalog))
			}

			var amounts, expected []int64
			for _, event := range testutil.Must(c.listEvents(directory, cursor)) {
				if event.Kind == ledger.EventDeposited {
					amounts = append(amounts, event.Amount)
				}
			}
			for amount := range int64(60) {
				expected = append(expected, 41+amount)
			}
			testutil.RequireEqual(t, "deposits after the cursor", fmt.Sprint(amounts), fmt.Sprint(expected))
		})
	}
}

func TestEventsIgnoreASnapshotThatTheBackupHasSuperseded(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeToLatest()
	for amount := range int64(2) {
		c.depositRange(amount+1, amount+1)
		c.forceSnapshots(directory)
	}
	c.depositRange(3, 4)
	c.backUp(directory)
	cursor := testutil.Must(c.listEvents(directory, EventCursor{}))[2].Cursor
	reader := c.openArchive(directory)
	superseded := reader.shards[0].entries.snapshots[1]
	c.updateArchive(directory, func(writer *Writer) {
		testutil.RequireNoError(t, writer.shards[0].entries.removeSnapshot(writer.shards[0].entries.snapshots[1]))
	})
	if _, err := os.Stat(superseded.getPath()); err == nil {
		t.Fatalf("%s still exists", superseded.getPath())
	}
	var amounts []int64
	testutil.RequireNoError(t, reader.ReplayShard(t.Context(), 0, cursor, func(event *Event) { amounts = append(amounts, event.Amount) }))
	testutil.RequireEqual(t, "deposits after the cursor", fmt.Sprint(amounts), "[4]")
}

func TestEventsFailIfTheRetentionDeletesEveryListedSnapshot(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeToLatest()
	deleteEarlierFiles := func(amount int64) {
		c.depositRange(amount, amount)
		c.forceSnapshots(directory)
		setAge(t, directory, "shard-*/*/*.snapshot", 2*DefaultRetention)
		c.backUp(directory)
	}
	deleteEarlierFiles(1)
	reader := c.openArchive(directory)
	deleteEarlierFiles(2)
	eventCount := 0
	if err := reader.ReplayShard(t.Context(), 0, EventCursor{}, func(*Event) { eventCount++ }); !errors.Is(err, errDeletedDuringReplay) {
		t.Fatalf("the replay yields %d events and %v, expected %v", eventCount, err, errDeletedDuringReplay)
	}
	// A new reader gets the gap and both deposits.
	testutil.RequireEqual(t, "event count of the next replay", len(testutil.Must(c.listEvents(directory, EventCursor{}))), 3)
}
