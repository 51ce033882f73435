package archive

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

func TestRestoreKeepsTheTextOfEveryWriteBeforeItsCutoff(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		// fetchesEachWrite is false if a segment closes before the backup reads its entries.
		fetchesEachWrite, dropsRecords, servesFromFollower bool
		expectedReferenceCount                             int
	}{
		"backup follows":                   {true, false, false, 4},
		"a follower serves the entries":    {true, false, true, 4},
		"backup is behind":                 {false, false, false, 4},
		"backup continues from a snapshot": {false, true, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, directory, account := newTestCluster(t, 1), t.TempDir(), payword.AccountID{0, 3}
			fetchEntries := func() {
				c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
			}
			c.servesFromFollower = testCase.servesFromFollower
			c.upgradeShards()
			c.writeTexts(account, "first")
			c.backUp(directory)
			delays := []time.Duration{time.Minute, time.Minute, 24 * time.Hour}
			if testCase.dropsRecords {
				delays[2] = time.Minute
			}
			for _, delay := range delays {
				c.now = c.now.Add(delay)
				c.writeTexts(account, "later")
				if c.runSteps(50); testCase.fetchesEachWrite {
					fetchEntries()
				}
			}
			if testCase.dropsRecords {
				c.dropRecords()
			}
			fetchEntries()

			restored, referenceCount := c.restore(directory, RestoreOptions{}), 0
			for _, movement := range c.buildStatement("", account).Movements {
				if movement.Reference != "" {
					referenceCount++
				} else if movement.ReferenceDigest != "" && !movement.Time.After(restored.LostAfter) {
					t.Errorf("the deposit of %v has no reference, although the cutoff is %v", movement.Time, restored.LostAfter)
				}
			}
			testutil.RequireEqual(t, "has outdated names", restored.HasOutdatedNames, true)
			testutil.RequireEqual(t, "reference count", referenceCount, testCase.expectedReferenceCount)
			testutil.RequireEqual(t, "cutoff is the last entry", restored.LostAfter.Equal(c.now), !testCase.dropsRecords)
		})
	}
}

// TestDamageIsNeverSilent has the other kinds of file.
func TestDamagedSpillsAndRecentNotesAreNeverSilent(t *testing.T) {
	t.Parallel()
	c, directory, random := newTestCluster(t, 1), t.TempDir(), rand.New(rand.NewPCG(1, 1))
	c.upgradeShards()
	c.fillSpill("in a gap")
	c.dropRecords()
	c.backUp(directory)
	c.now = c.now.Add(time.Minute)
	c.writeTexts(testPayer, "recent")
	c.runSteps(50)
	c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
	for _, kind := range []string{"flip", "flip in header", "truncate", "remove"} {
		for _, pattern := range []string{"references/*", "recent-notes/*"} {
			copied := copyArchive(t, directory)
			path := listFiles(t, copied, pattern)[0]
			testutil.RequireNoError(t, damageFunctions[kind](random, path, testutil.Must(os.ReadFile(path))))
			c.updateArchive(copied, func(writer *Writer) {
				restored, err := writer.Restore(t.Context(), RestoreOptions{})
				isReported := errors.Is(err, ErrDamaged) && strings.Contains(err.Error(), path)
				if pattern == "recent-notes/*" {
					// The entries are intact, so the loss is that of the text, which the cutoff states.
					isReported = err == nil && restored.LostAfter.Before(c.now) && restored.Time.Equal(c.now)
				}
				if !isReported {
					t.Errorf("after %q of %s, the restore returned %+v and %v", kind, path, restored, err)
				}
			})
		}
	}
}

func TestRestoreAddsNoTextToASettlementInTheEntryOfItsCorrection(t *testing.T) {
	c, directory := newFundedCluster(t)
	c.upgradeToLatest()
	terms, _ := c.openChain(testPayer, testPayee)
	c.redeemChain(terms, 7, true)
	settlement, _ := c.shards[1].AppendSettlement(nil, 0, ledger.Cursor{})
	c.applyBatch(0, func(b *ledger.Batch) {
		b.AppendRequest(&op.Request{
			Operation: &op.Adjust{Account: testPayer, Reference: op.HashReference("ticket-1"), Amount: -payerFunds, Class: payword.Cash},
			Note:      codec.Append(nil, &op.Note{Reference: "ticket-1", Reason: "mistake"}),
		})
		b.Append(&op.Deliver{Message: settlement})
	})
	c.backUp(directory)
	expected := c.buildStatement("", testPayer).Movements
	if first, last := expected[1], expected[len(expected)-1]; first.Reason == "" || last.Reason != "" || last.ReferenceDigest != first.ReferenceDigest {
		t.Fatalf("the movements are %+v, expected parts of one adjustment with and without its reason", expected)
	}
	c.restore(directory, RestoreOptions{})
	if actual := c.buildStatement("", testPayer).Movements; !slices.Equal(actual, expected) {
		t.Fatalf("the restored movements are %+v, expected %+v", actual, expected)
	}
}
