package archive

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// These accounts belong to shard 0.
var firstAccount, secondAccount = payword.AccountID{0, 3}, payword.AccountID{0, 6}

// writeAllAccounts gives each account of c a deposit, after duration.
func (c *testCluster) writeAllAccounts(duration time.Duration) {
	c.advanceTime(duration)
	for _, account := range c.accounts {
		c.writeTexts(account, "name")
	}
}

// applyUnconfirmedTick applies the entry of a leader whose clock no other broker confirms. It keeps the shard's time.
func (c *testCluster) applyUnconfirmedTick(shard uint16) {
	now := c.now
	c.now = c.shards[shard].ClampTime(time.Time{})
	c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.SetWriter{Writer: op.DrawWriterID()}) })
	c.now = now
}

func TestUnconfirmedTickDoesNotDateARestoredState(t *testing.T) {
	t.Parallel()
	for _, isConfirmedLater := range []bool{false, true} {
		c, directory := newServingCluster(t, 0)
		c.writeAllAccounts(time.Hour)
		firstTime := c.now
		c.writeAllAccounts(30 * time.Minute)
		secondTime, expected := c.now, c.listBalances()
		c.advanceTime(30 * time.Minute)
		c.backUp(directory)

		c.restore(directory, RestoreOptions{Until: firstTime})
		c.applyUnconfirmedTick(0)
		if isConfirmedLater {
			c.advanceTime(time.Minute)
		}
		c.backUp(directory)

		c.restore(directory, RestoreOptions{Until: secondTime})
		if actual := c.listBalances(); !maps.Equal(actual, expected) {
			t.Errorf("isConfirmedLater is %v: the balances are %v, expected %v", isConfirmedLater, actual, expected)
		}
	}
}

// The times of two histories overlap if the clocks were ahead before the restore.
func TestRestoreRefusesShardsOfDifferentHistories(t *testing.T) {
	t.Parallel()
	c, directory := newServingCluster(t, 0)
	c.writeAllAccounts(time.Hour)
	firstTime := c.now
	c.writeAllAccounts(time.Minute)
	c.writeAllAccounts(time.Hour)
	c.backUp(directory)

	c.restore(directory, RestoreOptions{Until: firstTime})
	c.now = firstTime.Add(10 * time.Minute)
	c.applyBatch(0, func(b *ledger.Batch) { b.Append(&op.ConfirmTime{}) })
	secondTime := c.now
	c.advanceTime(time.Second)
	c.backUp(directory)

	err := c.tryRestoreUntil(directory, RestoreOptions{Until: secondTime})
	if !errors.Is(err, ErrTimeNotArchived) || !strings.Contains(err.Error(), "different histories") {
		t.Errorf("the restore returned %v, expected %v for different histories", err, ErrTimeNotArchived)
	}
	testutil.RequireNoError(t, c.tryRestoreUntil(directory, RestoreOptions{Until: c.now}))
}

func (c *testCluster) fetchEntries(directory string) {
	c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(c.t, writer.Fetch(c.t.Context(), c)) })
}

// restoreAndResume restores the state at until, and archives the first entries of the restored cluster.
func (c *testCluster) restoreAndResume(directory string, until time.Time) *Restored {
	restored := c.restore(directory, RestoreOptions{Until: until})
	c.advanceTime(time.Minute)
	c.backUp(directory)
	return restored
}

func requireNoText(t *testing.T, directory, text string) {
	t.Helper()
	testutil.RequireEqual(t, "files with "+text, fmt.Sprint(findText(directory, text)), "[]")
}

func TestErasureOfADiscardedAccountKeepsOtherReferences(t *testing.T) {
	t.Parallel()
	for _, laterDuration := range []time.Duration{time.Second, 24 * time.Hour} {
		for _, isSummarized := range []bool{false, true} {
			t.Run(fmt.Sprintf("erasure after %v, summarized %v", laterDuration, isSummarized), func(t *testing.T) {
				t.Parallel()
				c, directory := newServingCluster(t, 0)
				c.advanceTime(time.Second)
				firstTime := c.now
				c.advanceTime(time.Second)
				c.writeTexts(firstAccount, "kept-text")
				c.writeTexts(secondAccount, "erased-text")
				secondTime := c.now
				c.advanceTime(laterDuration)
				c.backUp(directory)
				c.eraseAccount(secondAccount)
				c.fetchEntries(directory)
				if isSummarized {
					c.backUp(directory)
				}

				c.restoreAndResume(directory, firstTime)
				requireNoText(t, directory, "erased-text")
				c.restoreAndResume(directory, secondTime)
				requireNoText(t, directory, "erased-text")
				requireNoText(t, c.keepers[0].Store.Directory, "erased-text")
				reference := c.buildStatement("", firstAccount).Movements[0].Reference
				testutil.RequireEqual(t, "reference of the other account", reference, "kept-text"+secondTime.String())
				testutil.RequireNoError(t, tryAudit(t, directory))
			})
		}
	}
}

// No summary follows the erasure before the second restore discards it.
func TestDiscardedErasureReachesAnEarlierDiscardedHistory(t *testing.T) {
	t.Parallel()
	for _, accountReturns := range []bool{false, true} {
		c, directory := newServingCluster(t, 0)
		c.advanceTime(time.Second)
		until := c.now
		c.advanceTime(time.Second)
		c.writeTexts(secondAccount, "erased-text")
		c.backUp(directory)
		c.restoreAndResume(directory, until)
		testutil.RequireEqual(t, "count of files with the discarded text", len(findText(directory, "erased-text")), 1)

		if accountReturns {
			c.writeTexts(secondAccount, "later")
		}
		c.eraseAccount(secondAccount)
		c.fetchEntries(directory)
		c.restoreAndResume(directory, until)
		requireNoText(t, directory, "erased-text")
	}
}

func TestSecondRestoreReportsTheNamesThatTheFirstHasDiscarded(t *testing.T) {
	t.Parallel()
	c, directory := newServingCluster(t, 0)
	c.advanceTime(time.Second)
	namelessTime := c.now
	c.advanceTime(time.Second)
	c.writeTexts(firstAccount, "first-name")
	firstTime := c.now
	c.advanceTime(time.Second)
	c.writeTexts(secondAccount, "second-name")
	secondTime := c.now
	c.advanceTime(time.Second)
	c.backUp(directory)

	testutil.RequireEqual(t, "outdated names of the first restore", c.restoreAndResume(directory, firstTime).HasOutdatedNames, false)
	restored := c.restoreAndResume(directory, secondTime)
	names := string(testutil.Must(c.ReadNames(t.Context(), 0)))
	testutil.RequireEqual(t, "presence of the second name", strings.Contains(names, "second-name"), false)
	testutil.RequireEqual(t, "outdated names of the second restore", restored.HasOutdatedNames, true)
	testutil.RequireEqual(t, "outdated names of a state without names", c.restoreAndResume(directory, namelessTime).HasOutdatedNames, false)
}
