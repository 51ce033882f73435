package archive

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var untilSeedCount = flag.Uint64("until-seeds", 8, "number of seeds of TestSeededRestoresToATimeGiveItsBalances")

func (c *testCluster) listBalances() map[payword.AccountID]protocol.Balance {
	balances := map[payword.AccountID]protocol.Balance{}
	for _, account := range c.accounts {
		balances[account] = c.getBalance(account)
	}
	return balances
}

// advanceTime gives every shard an entry at a later time, as a serving shard has.
func (c *testCluster) advanceTime(duration time.Duration) {
	c.now = c.now.Add(duration)
	for id := range uint16(testShardCount) {
		c.applyBatch(id, func(b *ledger.Batch) { b.Append(&op.ConfirmTime{}) })
	}
}

// newServingCluster returns a cluster at the latest version, whose archive has begun.
func newServingCluster(t *testing.T, seed uint64) (c *testCluster, directory string) {
	c, directory = newTestCluster(t, seed), t.TempDir()
	c.upgradeToLatest()
	c.electLeaders()
	c.backUp(directory)
	return c, directory
}

func (c *testCluster) tryRestoreUntil(directory string, options RestoreOptions) (err error) {
	c.updateArchive(directory, func(writer *Writer) { _, err = writer.Restore(c.t.Context(), options) })
	return err
}

// Later restores also go back behind earlier ones, and into the histories that those have discarded.
func TestSeededRestoresToATimeGiveItsBalances(t *testing.T) {
	t.Parallel()
	for seed := range *untilSeedCount {
		c, directory := newServingCluster(t, seed)
		var times []time.Time
		balances := map[time.Time]map[payword.AccountID]protocol.Balance{}
		for range 3 {
			for range 6 {
				c.advanceTime([]time.Duration{time.Second, time.Minute, 9 * time.Hour}[c.random.IntN(3)])
				c.runSteps(60)
				times, balances[c.now] = append(times, c.now), c.listBalances()
				if c.random.IntN(3) == 0 {
					c.forceSnapshots(directory)
				}
			}
			c.advanceTime(time.Second)
			c.backUp(directory)

			chosen := times[c.random.IntN(len(times))]
			restored := c.restore(directory, RestoreOptions{Until: chosen.Add(time.Duration(c.random.IntN(1000)) * time.Millisecond)})
			if actual := c.listBalances(); !maps.Equal(actual, balances[chosen]) || restored.WriteOff != 0 {
				t.Fatalf("the restore to %v has balances %v and write-off %d, expected %v and 0", chosen, actual, restored.WriteOff, balances[chosen])
			}
			c.advanceTime(time.Minute)
			c.electLeaders()
			c.backUp(directory)
			testutil.RequireNoError(t, tryAudit(t, directory))
		}
	}
}

func TestRestoreToATimeListsWhatItDiscardsAndKeepsErasures(t *testing.T) {
	t.Parallel()
	for name, laterDuration := range map[string]time.Duration{"open segment": time.Second, "closed segment": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, directory := newServingCluster(t, 0)
			erased, kept, discarded := c.accounts[0], c.accounts[1], c.accounts[2]
			c.writeTexts(erased, "erased-text")
			c.writeTexts(kept, "kept-text")
			until := c.now
			c.backUp(directory)
			c.advanceTime(time.Second)
			c.writeTexts(discarded, "discarded-text")
			discardedReference := "discarded-text" + c.now.String()
			c.advanceTime(laterDuration)
			c.backUp(directory)
			// No summary follows the erasure, so the archive still has its texts.
			c.eraseAccount(erased)
			c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })

			var listed *Discarded
			errDeclined := errors.New("declined")
			err := c.tryRestoreUntil(directory, RestoreOptions{Until: until, ConfirmDiscard: func(d *Discarded) error {
				listed = d
				return errDeclined
			}})
			testutil.RequireEqual(t, "error", err, errDeclined)
			testutil.RequireEqual(t, "entry count", listed.EntryCount, 2*testShardCount+2)
			testutil.RequireEqual(t, "end", listed.End, c.now)
			testutil.RequireEqual(t, "operations", fmt.Sprint(listed.OperationCounts), "map[deposit:1 erase:1 set_bill_amount:1]")
			testutil.RequireEqual(t, "reference", listed.AdminWrites[1].Reference, discardedReference)
			testutil.RequireEqual(t, "erasure count", listed.KeptErasureCount, 1)

			restored := c.restore(directory, RestoreOptions{Until: until})
			testutil.RequireEqual(t, "generation", restored.Generation, 1)
			testutil.RequireEqual(t, "time up to which texts are restored", restored.LostAfter, until)
			testutil.RequireEqual(t, "outdated names", restored.HasOutdatedNames, false)
			testutil.RequireEqual(t, "discarded cash", c.getBalance(discarded).Cash, 0)
			for text, isExpected := range map[string]bool{"erased-text": false, "kept-text": true, "discarded-text": false} {
				var names string
				fileCount := 0
				for id, keeper := range c.keepers {
					names += string(testutil.Must(c.ReadNames(t.Context(), uint16(id))))
					fileCount += len(findText(keeper.Store.Directory, text))
				}
				testutil.RequireEqual(t, "presence in the restored names of "+text, strings.Contains(names, text), isExpected)
				testutil.RequireEqual(t, "presence in the restored history of "+text, fileCount > 0, isExpected)
			}
			c.advanceTime(time.Minute)
			c.backUp(directory)
			requireDiscardedEvents(c, directory, discarded)
			testutil.RequireEqual(t, "archived files with the erased text", fmt.Sprint(findText(directory, "erased-text")), "[]")
			testutil.RequireNoError(t, tryAudit(t, directory))
		})
	}
}

// requireDiscardedEvents checks that the events tell their reader that the one deposit of account is discarded, and that nothing is missing.
func requireDiscardedEvents(c *testCluster, directory string, account payword.AccountID) {
	shard := account.Shard(testShardCount)
	var depositEntry, discardedAfter uint64
	testutil.RequireNoError(c.t, c.openArchive(directory).ReplayShard(c.t.Context(), shard, EventCursor{}, func(event *Event) {
		if event.Kind == ledger.EventDeposited && event.Account == account {
			depositEntry = event.Cursor.EntryCount
		} else if event.Kind == EventGap {
			discardedAfter = *event.DiscardedAfterEntry
		}
	}))
	// The entry between the two advances the time.
	testutil.RequireEqual(c.t, "last kept entry", discardedAfter, depositEntry-2)
	testutil.RequireEqual(c.t, "reported gap count", c.listReports(directory)[shard].EntryGapCount, 0)
}

func TestRestoreRefusesATimeThatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	c, directory := newServingCluster(t, 0)
	requireRefusal := func(until time.Time, expected error, expectedText string) {
		t.Helper()
		err := c.tryRestoreUntil(directory, RestoreOptions{Until: until})
		if !errors.Is(err, expected) || !strings.Contains(err.Error(), expectedText) {
			t.Fatalf("the restore to %v returned %v, expected %v with %q", until, err, expected, expectedText)
		}
	}
	start := c.now
	c.advanceTime(time.Minute)
	gapStart := c.now
	c.backUp(directory)
	c.advanceTime(time.Minute)
	c.writeTexts(c.accounts[0], "in-the-gap")
	c.dropRecords()
	c.backUp(directory)
	gapEnd := c.now
	c.advanceTime(time.Minute)
	c.backUp(directory)

	requireRefusal(start.Add(-time.Hour), ErrTimeNotArchived, "begins later")
	requireRefusal(gapStart.Add(time.Second), ErrTimeNotArchived, "no entries from "+gapStart.Format(time.RFC3339))
	requireRefusal(c.now.Add(time.Second), ErrTimeNotArchived, "ends at "+c.now.Format(time.RFC3339))
	testutil.RequireNoError(t, c.tryRestoreUntil(directory, RestoreOptions{Until: gapStart, ConfirmDiscard: func(d *Discarded) error {
		testutil.RequireEqual(t, "gap count", d.GapCount, testShardCount)
		testutil.RequireEqual(t, "reference in the gap", d.AdminWrites[0].Reference, "in-the-gap"+gapEnd.String())
		return nil
	}}))

	damaged := copyArchive(t, directory)
	setAge(t, directory, "shard-*/*/*.snapshot", DefaultRetention+time.Hour)
	c.backUp(directory)
	requireRefusal(gapStart, ErrTimeNotArchived, "retention has deleted the entries before "+gapEnd.Format(time.RFC3339))

	directory = damaged
	path := listFiles(t, directory, "timeline-000001/*.entries")[0]
	testutil.RequireNoError(t, os.Truncate(path, 20))
	requireRefusal(start, ErrDamaged, "later writes and erasures are unknown")
	requireRefusal(c.now, ErrDamaged, path)
}
