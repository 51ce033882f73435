package archive

import (
	"errors"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

// A restore from an older copy repeats entry counts that the archive already has.
func TestEventsHaveEachDepositOnceAcrossRestoresFromAnOlderCopy(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	account, depositCount := c.accounts[0], 0
	shard := account.Shard(testShardCount)
	depositAndBackUp := func(count int) {
		for range count {
			depositCount++
			deposit := &op.Deposit{Account: account, Reference: ledger.Reference{byte(depositCount)}, Amount: int64(depositCount), Class: payword.Cash}
			c.applyBatch(shard, func(b *ledger.Batch) { b.Append(deposit) })
		}
		c.backUp(directory)
	}
	depositAndBackUp(3)
	olderCopy := copyArchive(t, directory)
	depositAndBackUp(20)
	for _, count := range []int{30, 5} {
		c.restore(copyArchive(t, olderCopy), RestoreOptions{})
		depositAndBackUp(count)
	}
	depositAndBackUp(2)
	c.dropRecords()
	depositAndBackUp(2)
	c.dropRecords()
	depositAndBackUp(2)

	var events []Event
	testutil.RequireNoError(t, c.openArchive(directory).ReplayShard(t.Context(), shard, EventCursor{}, func(event *Event) {
		if event.Kind == ledger.EventDeposited {
			events = append(events, *event)
		}
	}))
	testutil.RequireEqual(t, "deposit count", len(events), depositCount)
	for index, event := range events {
		testutil.RequireEqual(t, "amount", event.Amount, int64(index+1))
	}
}

func TestGapEventListsTheTimesWithoutHistory(t *testing.T) {
	t.Parallel()
	for outageDayCount, expectedGapCount := range map[int]int{3: 0, history.RetainedDayCount + 2: 1} {
		c, directory := newTestCluster(t, 4), t.TempDir()
		c.runSteps(100)
		c.backUp(directory)
		c.runDays(1, 100)
		c.runDays(outageDayCount, 1)
		c.dropRecords()
		c.backUp(directory)
		var gaps []history.Gap
		testutil.RequireNoError(t, c.openArchive(directory).ReplayShard(t.Context(), 0, EventCursor{}, func(event *Event) { gaps = append(gaps, event.HistoryGaps...) }))
		if len(gaps) != expectedGapCount {
			t.Errorf("an outage of %d days has the gaps %v, expected %d", outageDayCount, gaps, expectedGapCount)
		}
	}
}

func (c *testCluster) listEvents(directory string, after EventCursor) (events []Event, err error) {
	err = c.openArchive(directory).ReplayShard(c.t.Context(), 0, after, func(event *Event) { events = append(events, *event) })
	return events, err
}

func TestCursorOfADiscardedHistoryIsRefused(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.runSteps(100)
	c.backUp(directory)
	older := copyArchive(t, directory)
	// The first round's cursor is beyond the copy's first timeline, and the second round's within its second one.
	for _, stepCount := range []int{100, 400} {
		c.runSteps(50)
		c.backUp(directory)
		events := testutil.Must(c.listEvents(directory, EventCursor{}))
		var cursor EventCursor
		testutil.RequireNoError(t, cursor.UnmarshalText(testutil.Must(events[len(events)-1].Cursor.MarshalText())))
		testutil.RequireEqual(t, "event count after the cursor", len(testutil.Must(c.listEvents(directory, cursor))), 0)

		directory = copyArchive(t, older)
		c.restore(directory, RestoreOptions{})
		c.backUp(directory)
		c.runSteps(stepCount)
		c.backUp(directory)
		if events, err := c.listEvents(directory, cursor); !errors.Is(err, ErrForeignCursor) || len(events) > 0 {
			t.Fatalf("the cursor %v yields %d events and %v, expected %v", cursor, len(events), err, ErrForeignCursor)
		}
	}
}

func TestCursorBeyondTheArchiveIsRefused(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.runSteps(50)
	c.backUp(directory)
	older := copyArchive(t, directory)
	c.runSteps(100)
	c.backUp(directory)
	events := testutil.Must(c.listEvents(directory, EventCursor{}))
	if _, err := c.listEvents(older, events[len(events)-1].Cursor); err == nil {
		t.Error("an archive that ends before the cursor reports no error")
	}
}

func TestEventsWaitForTheirReferences(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster){
		"the feed has the entries": func(*testCluster) {},
		"the feed has run out":     (*testCluster).dropRecords,
	} {
		t.Run(name, func(t *testing.T) {
			c, directory := newTestCluster(t, 1), t.TempDir()
			c.upgradeShards()
			c.backUp(directory)
			c.writeTexts(testPayer, "invoice")
			interrupt(c)
			c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
			comparedCount := 0
			end := testutil.Must(c.openArchive(directory).ReplayWholeShard(t.Context(), 0, func(event *Event) {
				if event.Kind == ledger.EventDeposited {
					comparedCount++
				}
			}))
			if comparedCount != 1 || !end.Equal(c.now) {
				t.Errorf("ReplayWholeShard has %d deposits and ends at %v, expected 1 and %v", comparedCount, end, c.now)
			}
			var cursor EventCursor
			var references []string
			for range 2 {
				for _, event := range testutil.Must(c.listEvents(directory, cursor)) {
					if cursor = event.Cursor; event.Kind == ledger.EventDeposited {
						references = append(references, event.Reference)
					}
				}
				c.backUp(directory)
			}
			if len(references) != 1 || !strings.HasPrefix(references[0], "invoice") {
				t.Errorf("a resuming reader has the references %q, expected that of one deposit", references)
			}
		})
	}
}

func TestCursorBeforeTheStartOfItsTimelineIsRefused(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.runSteps(100)
	c.backUp(directory)
	older := copyArchive(t, directory)
	c.runSteps(50)
	c.dropRecords()
	c.backUp(directory)
	events := testutil.Must(c.listEvents(directory, EventCursor{}))
	c.restore(older, RestoreOptions{})
	c.runSteps(300)
	c.backUp(older)
	if _, err := c.listEvents(older, events[len(events)-1].Cursor); !errors.Is(err, ErrForeignCursor) {
		t.Errorf("the cursor of the lost archive yields %v, expected %v", err, ErrForeignCursor)
	}
}

// depositCash makes count deposits of amount on shard 0, each in an entry of its own.
func (c *testCluster) depositCash(amount, count byte) {
	for number := range count {
		c.applyBatch(0, func(b *ledger.Batch) {
			b.Append(&op.Deposit{Account: testPayer, Reference: ledger.Reference{amount, number}, Amount: int64(amount), Class: payword.Cash})
		})
	}
}

func (c *testCluster) countEventsByAmount(directory string) map[int64]int {
	counts := map[int64]int{}
	for _, event := range testutil.Must(c.listEvents(directory, EventCursor{})) {
		counts[event.Amount]++
	}
	return counts
}

func TestEventsHaveTheDepositsOfDisksThatReturnAfterARestore(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	c.depositCash(1, 1)
	c.backUp(directory)
	c.depositCash(10, 5)
	earlierKeepers, earlierShards := c.keepers, c.shards
	c.restore(directory, RestoreOptions{})
	c.depositCash(100, 20)
	c.backUp(directory)

	c.keepers, c.shards = earlierKeepers, earlierShards
	c.dropRecords()
	c.followFork(directory)
	if counts := c.countEventsByAmount(directory); counts[1] != 1 || counts[10] != 5 {
		t.Errorf("the events have the counts %v by amount, expected 1 of the archived deposit and 5 of those that only the earlier disks had", counts)
	}
}
