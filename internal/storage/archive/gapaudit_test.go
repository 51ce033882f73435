package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestAuditOfAGapInOneShardReportsNoViolation(t *testing.T) {
	c, directory := newFundedCluster(t)
	c.upgradeToLatest()
	c.backUp(directory)
	terms, _ := c.openChain(testPayer, testPayee)
	c.redeemChain(terms, 40, true)
	c.deliverAllSettlement()
	c.dropRecords()
	c.fetchOneShard(directory, 0)

	audit := testutil.Must(c.openArchive(directory).Audit(t.Context()))
	if !audit.Balanced || audit.HasComparedShards {
		t.Errorf("Audit = %+v, expected it balanced without a comparison of the shards", audit)
	}
	testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{}))
	c.backUp(directory)
	if audit = testutil.Must(c.openArchive(directory).Audit(t.Context())); !audit.Balanced || !audit.HasComparedShards {
		t.Errorf("Audit = %+v after the next backup, expected it balanced with a comparison of the shards", audit)
	}
}

func TestAuditComparesTheShardsOfACompleteArchive(t *testing.T) {
	c, directory := newFundedCluster(t)
	terms, _ := c.openChain(testPayer, testPayee)
	c.redeemChain(terms, 2*terms.Length, true)
	c.backUp(directory)
	if err := tryAudit(t, directory); err == nil || !strings.Contains(err.Error(), "exceeds unrefunded escrow") {
		t.Errorf("the audit of a chain that was credited beyond its escrow ended with %v", err)
	}
}

// Each step fetches one shard or runs a whole backup, and the brokers may have dropped the entries that are due.
func TestAuditAgreesWithRestoreAcrossGaps(t *testing.T) {
	t.Parallel()
	resultCounts := map[bool]int{}
	for seed := range uint64(3) {
		c, directory := newTestCluster(t, seed), t.TempDir()
		c.upgradeToLatest()
		c.runSteps(100)
		c.backUp(directory)
		for step := range 8 {
			c.runForDuration(5, time.Duration(c.random.IntN(2))*6*time.Hour)
			if c.random.IntN(2) == 0 {
				c.dropRecords()
			}
			if shard := c.random.IntN(testShardCount + 1); shard < testShardCount {
				c.fetchOneShard(directory, shard)
			} else {
				c.backUp(directory)
			}
			auditErr := tryAudit(t, directory)
			_, restoreErr := c.tryRestore(t, copyArchive(t, directory), RestoreOptions{})
			if (auditErr == nil) != (restoreErr == nil) || auditErr != nil && strings.Contains(auditErr.Error(), "chains from shard") {
				t.Fatalf("seed %d, step %d: the audit ends with %v, and the restore with %v", seed, step, auditErr, restoreErr)
			}
			resultCounts[restoreErr == nil]++
		}
	}
	if len(resultCounts) < 2 {
		t.Errorf("the counts of the results are %v, expected accepted and refused archives", resultCounts)
	}
}

// The payer has settled a redemption that the archive lacks, and its chargeback waits for another open chain.
func TestEventsSumToTheBalanceAfterARestoreWithAWaitingChargeback(t *testing.T) {
	for _, opensOtherChainFirst := range []bool{false, true} {
		c, directory := newTestCluster(t, 0), t.TempDir()
		c.upgradeToLatest()
		reference := op.HashReference("deposit")
		c.applyBatch(0, func(b *ledger.Batch) {
			b.Append(&op.Deposit{Account: testPayer, Reference: reference, Amount: 100_000, Class: payword.Cash, Disputable: true})
		})
		settled, _ := c.openChain(testPayer, testPayee)
		other, _ := c.openChain(testPayer, testPayee)
		if opensOtherChainFirst {
			settled, other = other, settled
		}
		c.backUp(directory)
		c.redeemChain(settled, 7, true)
		c.deliverSettlement(1, 0)
		c.applyBatch(0, func(b *ledger.Batch) { b.Append(&op.ChargeBack{Account: testPayer, Reference: reference}) })
		c.fetchOneShard(directory, 0)
		archived := c.getBalance(testPayer)
		c.restore(directory, RestoreOptions{})
		testutil.RequireEqual(t, "balance after the restore", c.getBalance(testPayer), archived)

		c.backUp(directory)
		c.redeemChain(other, 2, true)
		c.deliverAllSettlement()
		c.backUp(directory)
		var sum protocol.Balance
		testutil.RequireNoError(t, c.openArchive(directory).ReplayShard(t.Context(), 0, EventCursor{}, func(event *Event) {
			if event.Account == testPayer {
				event.ApplyTo(&sum)
			}
		}))
		testutil.RequireEqual(t, "sum of the events", sum, c.getBalance(testPayer))
		testutil.RequireEqual(t, "balance after both chains", sum, protocol.Balance{Debt: 900})
	}
}

func TestWriterRefusesAnotherShardCount(t *testing.T) {
	c, directory := newFundedCluster(t)
	c.backUp(directory)
	for _, hasManifest := range []bool{true, false} {
		if !hasManifest {
			testutil.RequireNoError(t, os.Remove(filepath.Join(directory, manifestName)))
		}
		for _, shardCount := range []uint16{testShardCount - 1, testShardCount + 1} {
			if _, err := OpenWriter(directory, testClusterID, shardCount); err == nil || !strings.Contains(err.Error(), "shard_count is") {
				t.Errorf("OpenWriter with %d shards and hasManifest=%t returned %v, expected it to name shard_count", shardCount, hasManifest, err)
			}
		}
	}
	testutil.Must(c.tryRestore(t, directory, RestoreOptions{AcceptDataLoss: true}))
}
