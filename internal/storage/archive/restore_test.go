package archive

import (
	"bytes"
	"encoding/binary"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// testPayer is on shard 0, and testPayee on shard 1.
var testPayer, testPayee = payword.AccountID{0}, payword.AccountID{1}

const payerFunds = 1_000_000

func newFundedCluster(t *testing.T) (c *testCluster, directory string) {
	c = newTestCluster(t, 0)
	c.applyBatch(0, func(b *ledger.Batch) {
		b.Append(&op.Deposit{Account: testPayer, Amount: payerFunds, Class: payword.Cash})
	})
	return c, t.TempDir()
}

// fetchOneShard makes the archive of shard end later than those of the others.
func (c *testCluster) fetchOneShard(directory string, shard int) {
	c.updateArchive(directory, func(writer *Writer) {
		testutil.RequireNoError(c.t, writer.fetchShard(c.t.Context(), c, writer.shards[shard]))
	})
}

func (c *testCluster) deliverAllSettlement() {
	for source := range uint16(testShardCount) {
		for destination := range uint16(testShardCount) {
			c.deliverSettlement(source, destination)
		}
	}
}

// expectExactConservation closes all chains at their last token, and checks that
// the deposits then equal what accounts and the platform hold or have spent.
func (c *testCluster) expectExactConservation() {
	c.t.Helper()
	for _, terms := range c.chains {
		c.redeemChain(terms, terms.Length, true)
	}
	c.deliverAllSettlement()
	var reports []ledger.Report
	for _, shard := range c.shards {
		snapshot := shard.Snapshot()
		reports = append(reports, snapshot.Report())
		snapshot.Release()
		testutil.RequireEqual(c.t, "MayHaveLostEntries", reports[len(reports)-1].MayHaveLostEntries, false)
	}
	audit := ledger.Audit(reports, reports)
	totals := audit.Totals
	funded := totals.Deposited.Sum() - totals.ChargedBack.Sum() - totals.DebtRepaid.Sum()
	held := audit.Available.Sum() + audit.Escrow.Sum() + totals.Fees + totals.SpentQuality - audit.RestoreWriteOff
	if !audit.Balanced || funded != held {
		c.t.Fatalf("%d is funded and %d is held, expected them equal and balanced: %+v", funded, held, audit)
	}
}

func TestBackupUnderLoadRestoresConsistently(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c, directory := newTestCluster(t, seed), t.TempDir()
		if c.runSteps(500); seed%2 == 0 {
			c.dropRecords()
		}
		var earnedBefore []int64
		for _, account := range c.accounts {
			earnedBefore = append(earnedBefore, c.getBalance(account).Earned)
		}
		c.stepsPerRead = 40
		c.backUp(directory)
		c.stepsPerRead = 0

		// Restore fails unless the exact audit passes.
		if restored := c.restore(directory, RestoreOptions{}); restored.Generation != 1 {
			t.Fatalf("Restore = %+v, expected generation 1", restored)
		}
		for index, account := range c.accounts {
			if earned := c.getBalance(account).Earned; earned < earnedBefore[index] {
				t.Fatalf("account %v has earned %d, expected at least the %d from before the backup", account, earned, earnedBefore[index])
			}
		}
		// This also redeems chains from the lost entries.
		c.runSteps(500)
		c.backUp(directory)
		c.runSteps(100)
		c.backUp(directory)
		c.expectStatements(directory)
		c.expectAudit(directory, testShardCount*int(1-seed%2))
	}
}

// The credit without a payer is bounded by what was redeemed before the restore, and the restore reports it.
func TestRestoreWritesOffARedemptionWithoutItsOpen(t *testing.T) {
	c, directory := newFundedCluster(t)
	c.backUp(directory)
	terms, _ := c.openChain(testPayer, testPayee)
	c.redeemChain(terms, 7, false)
	c.fetchOneShard(directory, 1)

	restored := c.restore(directory, RestoreOptions{})
	testutil.RequireEqual(t, "generation", restored.Generation, 1)
	testutil.RequireEqual(t, "write-off", restored.WriteOff, 700)
	testutil.RequireEqual(t, "write-off of the audit", restored.Audit.RestoreWriteOff, 700)
	testutil.RequireEqual(t, "payer's balance", c.getBalance(testPayer), protocol.Balance{Cash: payerFunds})
	testutil.RequireEqual(t, "payee's cash", c.getBalance(testPayee).Cash, 630)
	testutil.RequireEqual(t, "fees", restored.Audit.Totals.Fees, 70)
	testutil.RequireEqual(t, "liability", restored.Audit.Totals.Liability().Cash, payerFunds+630)
	testutil.RequireEqual(t, "code of the lost chain", c.redeemChain(terms, 8, false).Code, protocol.CodeChainLost)
	c.expectExactConservation()
}

func TestRestoreWritesOffASettlementWithoutItsRedemption(t *testing.T) {
	c, directory := newFundedCluster(t)
	terms, _ := c.openChain(testPayer, testPayee)
	c.redeemChain(terms, 3, false)
	c.backUp(directory)
	c.redeemChain(terms, 7, true)
	c.deliverSettlement(1, 0)
	c.fetchOneShard(directory, 0)

	testutil.RequireEqual(t, "write-off", c.restore(directory, RestoreOptions{}).WriteOff, -400)
	testutil.RequireEqual(t, "payer's balance", c.getBalance(testPayer), protocol.Balance{Cash: payerFunds - 700})
	testutil.RequireEqual(t, "payee's cash", c.getBalance(testPayee).Cash, 270)
	testutil.RequireEqual(t, "code of a further token", c.redeemChain(terms, 8, false).Code, protocol.CodeAlreadyFinal)
	c.expectExactConservation()
}

func TestRestoreClosesAChainWhoseSealOnlyThePayerHas(t *testing.T) {
	c, directory := newFundedCluster(t)
	policy := ledger.DefaultPolicy()
	policy.EpochDuration, policy.SpendWindow, policy.RedemptionWindow = time.Second, time.Second, time.Second
	c.applyBatch(0, func(b *ledger.Batch) { b.SetPolicy(policy) })
	terms, _ := c.openChain(testPayer, testPayee)
	c.backUp(directory)
	for range 3 {
		for shard := range uint16(2) {
			c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.Tick{Elapsed: ledger.MaxTick}) })
			c.deliverAllSettlement()
		}
	}
	testutil.RequireEqual(t, "payer's balance after the seal", c.getBalance(testPayer), protocol.Balance{Cash: payerFunds})
	c.fetchOneShard(directory, 0)

	c.restore(directory, RestoreOptions{})
	testutil.RequireEqual(t, "code of a refunded token", c.redeemChain(terms, 1, false).Code, protocol.CodeChainLost)
	c.expectExactConservation()
}

func TestRestoreRepeatsSettlementThatThePayerLacks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		version        uint16
		isAcknowledged bool
		// elapsed is the serving time of the payee's shard after the final redemption.
		elapsed                        time.Duration
		expectedPaid, expectedWriteOff int64
	}{
		"index in the outbox":              {op.LatestVersion, false, 2 * protocol.ClosedIndexRetention, 700, 0},
		"retained index":                   {op.LatestVersion, true, protocol.ClosedIndexRetention, 700, 0},
		"forgotten index":                  {op.LatestVersion, true, 2 * protocol.ClosedIndexRetention, 0, 700},
		"index in the outbox of version 4": {op.Version4, false, 0, 700, 0},
		"version 4 retains no index":       {op.Version4, true, 0, 0, 700},
	} {
		t.Run(name, func(t *testing.T) {
			c, directory := newFundedCluster(t)
			c.upgradeToVersion(test.version)
			terms, _ := c.openChain(testPayer, testPayee)
			c.backUp(directory)
			c.redeemChain(terms, 7, true)
			if test.isAcknowledged {
				c.deliverSettlement(1, 0)
			}
			for range test.elapsed / ledger.MaxTick {
				c.applyBatch(1, func(b *ledger.Batch) { b.Append(&op.Tick{Elapsed: ledger.MaxTick}) })
			}
			c.fetchOneShard(directory, 1)

			testutil.RequireEqual(t, "write-off", c.restore(directory, RestoreOptions{}).WriteOff, test.expectedWriteOff)
			c.deliverAllSettlement()
			testutil.RequireEqual(t, "payer's balance", c.getBalance(testPayer), protocol.Balance{Cash: payerFunds - test.expectedPaid})
			c.expectExactConservation()
		})
	}
}

func TestRestoreClaimsTheReferenceOfEveryDeposit(t *testing.T) {
	c, directory := newTestCluster(t, 0), t.TempDir()
	reference := op.HashReference("invoice-1")
	c.applyBatch(0, func(b *ledger.Batch) {
		b.Append(&op.Deposit{Account: testPayer, Reference: reference, Amount: 1, Class: payword.Cash})
	})
	c.backUp(directory)
	c.restore(directory, RestoreOptions{})
	claim := c.applyBatch(reference.Shard(testShardCount), func(b *ledger.Batch) { b.Append(&op.ClaimReference{Account: c.accounts[0], Reference: reference}) })
	testutil.RequireEqual(t, "code of another account's claim", claim.Code, protocol.CodeConflict)
}

func TestRestoreKeepsEveryArchivedEntry(t *testing.T) {
	t.Parallel()
	var lowestWriteOff, highestWriteOff int64
	for seed := range uint64(30) {
		c, directory := newTestCluster(t, seed), t.TempDir()
		c.runSteps(300)
		c.backUp(directory)
		// Each shard's archive ends 100 steps after that of the previous one.
		var archived [testShardCount]ledger.Totals
		for id := range testShardCount {
			c.runSteps(100)
			c.fetchOneShard(directory, id)
			archived[id] = c.shards[id].Status().Totals
		}
		restored := c.restore(directory, RestoreOptions{})
		lowestWriteOff, highestWriteOff = min(lowestWriteOff, restored.WriteOff), max(highestWriteOff, restored.WriteOff)
		for id, expected := range archived {
			totals := c.shards[id].Status().Totals
			totals.RestoreWriteOff = ledger.ClassAmounts{}
			if totals != expected {
				t.Fatalf("shard %d has the totals %+v, expected %+v", id, totals, expected)
			}
		}
		c.runSteps(300)
		c.expectExactConservation()
		c.backUp(directory)
		c.expectStatements(directory)
		c.expectAudit(directory, 0)
	}
	if lowestWriteOff == 0 || highestWriteOff == 0 {
		t.Errorf("the write-offs range from %d to %d, expected both signs", lowestWriteOff, highestWriteOff)
	}
}

func TestRestoresFromTwoCopiesShareNoChain(t *testing.T) {
	c, directory := newFundedCluster(t)
	c.backUp(directory)
	copied := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(copied, os.DirFS(directory)))

	c.restore(directory, RestoreOptions{})
	afterRestore, _ := c.openChain(testPayer, testPayee)
	c.applyBatch(0, func(b *ledger.Batch) { b.Append(&op.StartGeneration{Generation: 2}) })
	afterOverride, _ := c.openChain(testPayer, testPayee)
	testutil.RequireEqual(t, "tokens credited after an override", c.redeemChain(afterOverride, 3, false).TokenCount, 3)

	c.restore(copied, RestoreOptions{})
	funded, _ := c.openChain(testPayer, testPayee)
	for _, lost := range []payword.Terms{afterRestore, afterOverride} {
		testutil.RequireEqual(t, "code of a chain of the first restore", c.redeemChain(lost, 50, false).Code, protocol.CodeChainLost)
	}
	testutil.RequireEqual(t, "tokens credited from a new chain", c.redeemChain(funded, 7, true).TokenCount, 7)
	c.expectExactConservation()
}

func TestRestoreStatesItsLoss(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.runDays(1, 100)
	c.backUp(directory)
	lastBackup := c.now
	c.runDays(1, 100)
	restored := c.restore(directory, RestoreOptions{})
	if !restored.LostAfter.Equal(lastBackup) || len(restored.Audit.Losses) != testShardCount {
		t.Errorf("Restore = %+v, expected a loss on each shard after %v", restored, lastBackup)
	}
	gaps := c.buildStatement("", c.accounts[0]).Gaps
	if len(gaps) != 1 || gaps[0].Cause != history.CauseLostWrites || !gaps[0].After.Equal(lastBackup) {
		t.Errorf("statement has the gaps %+v, expected lost writes after %v", gaps, lastBackup)
	}
}

func TestInterruptedFirstBackupIsRefused(t *testing.T) {
	for _, isMarked := range []bool{true, false} {
		c, directory := newTestCluster(t, 1), t.TempDir()
		c.runSteps(300)
		c.fetchOneShard(directory, 0)
		// Release 0.4 did not set the mark.
		c.updateArchive(directory, func(writer *Writer) {
			testutil.RequireNoError(t, writer.editManifest(func(content *manifest) { content.AwaitsFirstFetch = isMarked }))
		})
		if isMarked {
			c.fetchOneShard(directory, 1)
			c.fetchOneShard(directory, 2)
		}
		_, restoreErr := c.tryRestore(t, directory, RestoreOptions{})
		for _, err := range []error{restoreErr, tryAudit(t, directory), c.openArchive(directory).ReplayShard(t.Context(), 1, EventCursor{}, func(*Event) {})} {
			if err == nil || !strings.Contains(err.Error(), "no backup into") {
				t.Errorf("with isMarked=%t, the error is %v, expected it to name the unfinished backup", isMarked, err)
			}
		}
		testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{AcceptDataLoss: true}))
		testutil.RequireEqual(t, "damage after a finished backup", len(c.listReports(directory)[1].Damage), 0)
		testutil.RequireNoError(t, tryAudit(t, directory))
		testutil.Must(c.tryRestore(t, directory, RestoreOptions{}))
	}
}

func TestRestoreAfterBrokersDividedTheirHistoryDifferently(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.runSteps(100)
	// The brokers' history begins here, as after an upgrade from release 0.2, and the archive's at the first entry.
	for _, keeper := range c.keepers {
		keeper.CloseSegment()
		keeper.ReplaceClosedSegments(nil)
	}
	c.runSteps(100)
	c.upgradeShards()
	c.backUp(directory)
	c.runSteps(100)
	c.dropRecords()
	c.backUp(directory)
	testutil.RequireNoError(t, tryAudit(t, directory))
	testutil.RequireEqual(t, "damage count", len(c.restore(directory, RestoreOptions{}).Damage), 0)
	c.backUp(directory)
	c.expectStatements(directory)
	c.expectStatements("")
}

// Only disks that have served after a rollback can have credited a chain beyond its escrow.
func TestRestoreWritesOffCreditBeyondAnEscrow(t *testing.T) {
	c, directory := newFundedCluster(t)
	terms, _ := c.openChain(testPayer, testPayee)
	c.redeemChain(terms, 2*terms.Length, true)
	c.deliverAllSettlement()
	c.backUp(directory)
	testutil.RequireEqual(t, "write-off", c.restore(directory, RestoreOptions{}).WriteOff, int64(terms.Length)*int64(terms.Price))
	c.expectExactConservation()
}

// raisePayerFunds adds 1 to the cash of testPayer, and to no counter.
func (c *testCluster) raisePayerFunds() {
	var buffer bytes.Buffer
	snapshot := c.shards[0].Snapshot()
	defer snapshot.Release()
	testutil.Must(snapshot.WriteTo(&buffer))
	const checksumSize = 8
	data := buffer.Bytes()[:buffer.Len()-checksumSize]
	// The totals have the first copy of the amount, and the account has the second.
	amount := binary.LittleEndian.AppendUint64(nil, payerFunds)
	_, rest, _ := bytes.Cut(data, amount)
	rest[bytes.Index(rest, amount)]++
	testutil.RequireNoError(c.t, c.shards[0].Restore(bytes.NewReader(binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)))))
}

func TestUnbalancedLedgerIsRestoredOnlyWithItsViolations(t *testing.T) {
	c, directory := newFundedCluster(t)
	c.raisePayerFunds()
	c.dropRecords()
	c.backUp(directory)
	if _, err := c.tryRestore(t, directory, RestoreOptions{}); err == nil || !strings.Contains(err.Error(), "fails its audit") {
		t.Errorf("the restore of a balance without a deposit ended with %v", err)
	}
	c.updateArchive(directory, func(writer *Writer) {
		restored := testutil.Must(writer.Restore(t.Context(), RestoreOptions{AcceptDataLoss: true}))
		if restored.Audit.Balanced || len(restored.Damage) != 1 || !strings.Contains(restored.Damage[0], "cash in balances and escrow") {
			t.Errorf("the accepted restore has the audit %+v and the damage %q", restored.Audit, restored.Damage)
		}
	})
}
