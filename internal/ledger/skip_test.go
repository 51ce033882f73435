package ledger

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// resumeAfterPause does what the leader of shard 0 does after pause.
func (f *fixture) resumeAfterPause(pause time.Duration) {
	f.now = f.now.Add(pause)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.SkipChainNumbers{}) })
}

// upgradeToVersion4 selects the last version without chain counts.
func (f *fixture) upgradeToVersion4() {
	for shard := range f.shardCount() {
		f.applyBatch(shard, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version4}) })
	}
}

func TestSkippedChainNumbersChangeNoPayment(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.upgradeShards()
	d.resumeAfterPause(time.Minute)
	expectEqual(t, "earliest seal without chains", d.shards[0].ReadSealRange().Earliest, NoUnsealedChain)
	request := d.buildOpen(payee, 100)
	first := d.applyOpen(request)
	earlier := buildTerms(payer, payee, first.Tariff, first.Grants[0])
	d.resumeAfterPause(time.Minute)
	expectEqual(t, "chain of a repeated open", d.applyOpen(request).Grants[0].Chain, earlier.Chain)
	later := d.openChain(payee, 100)
	d.resumeAfterPause(-time.Hour)
	expectEqual(t, "number after a clock has stepped back", d.openChain(payee, 100).Chain.Sequence, later.Chain.Sequence+1)

	for _, shard := range d.shards {
		restoreShard(t, shard, encodeSnapshot(t, shard.Snapshot()))
	}
	expectEqual(t, "credit of the earlier chain", d.redeemChain(earlier, 3, false), Credit{TokenCount: 3})
	expectEqual(t, "credit of the later chain", d.redeemChain(later, 4, false), Credit{TokenCount: 4})
	d.serveFor(time.Minute)
	expectEqual(t, "payer balance", d.getBalance(payer), protocol.Balance{Cash: 999_300})
	d.expectBalanced()
}

func TestChainOfRolledBackDisksIsLostAfterARestore(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.upgradeShards()
	disk := encodeSnapshot(t, d.shards[0].Snapshot())
	d.resumeAfterPause(time.Minute)
	archived := d.openChain(payee, 8)
	backup := encodeSnapshot(t, d.shards[0].Snapshot())
	restoreShard(t, d.shards[0], disk)
	d.resumeAfterPause(time.Minute)
	lost := d.startDevice(payer).openChain(payee, 64)

	restoreShard(t, d.shards[0], backup)
	d.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1, IsConsistent: true}) })
	d.drainOutboxes()
	expectEqual(t, "credit of the lost chain", d.redeemChain(lost, 64, true), Credit{Code: protocol.CodeChainLost})
	expectEqual(t, "credit of the archived chain", d.redeemChain(archived, 8, true), Credit{TokenCount: 8})
	d.drainOutboxes()
	d.expectBalanced()
}

func TestSettlementOfASkippedNumberChangesNoAccount(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.upgradeShards()
	disk := encodeSnapshot(t, d.shards[0].Snapshot())
	lost := d.openChain(payee, 8)
	restoreShard(t, d.shards[0], disk)
	d.resumeAfterPause(time.Minute)
	d.redeemChain(lost, 0, true)
	d.drainOutboxes()
	_, hasPayer := d.shards[0].FindPayer(lost.Chain)
	expectEqual(t, "existence of a payer", hasPayer, false)
	expectEqual(t, "count of open chains", d.shards[0].Status().OpenChainCount, 0)
}

func TestShorterWindowsPassSkippedChainNumbers(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.upgradeShards()
	d.setPolicy(func(policy *Policy) { policy.RedemptionWindow = time.Hour })
	d.serveFor(10 * time.Second)
	long := d.openChain(payee, 100)
	d.setPolicy(useShortWindows)
	d.serveFor(10 * time.Second)
	d.resumeAfterPause(time.Minute)
	short := d.openChain(payee, 100)
	d.redeemChain(short, 2, false)
	d.serveFor(time.Minute)
	expectEqual(t, "payer balance", d.getBalance(payer), protocol.Balance{Cash: 989_800, Escrow: 10_000})
	if blockCount := len(d.shards[1].counterparts[0].received[0].marks.blocks); blockCount > 3 {
		t.Errorf("the payee's shard has %d blocks for two chains", blockCount)
	}
	expectEqual(t, "credit of the chain with the longer window", d.redeemChain(long, 1, false), Credit{TokenCount: 1})
	d.expectBalanced()
}

// The disks restart at the time of their last entry, so their leader sees no pause.
func TestChainOfDisksThatAreRolledBackWithTheirClocksIsLost(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.upgradeShards()
	disk := encodeSnapshot(t, d.shards[0].Snapshot())
	d.resumeAfterPause(time.Minute)
	archived := d.openChain(payee, 8)
	backup := encodeSnapshot(t, d.shards[0].Snapshot())
	restoreShard(t, d.shards[0], disk)
	d.now = d.now.Add(-time.Minute)
	lost := d.startDevice(payer).openChain(payee, 64)

	restoreShard(t, d.shards[0], backup)
	d.restoreFromSnapshots(d.encodeShards()...)
	expectEqual(t, "credit of the lost chain", d.submitTerms(lost, 64, true), Credit{Code: protocol.CodeChainLost})
	expectEqual(t, "tokens of the archived chain", d.submitTerms(archived, 8, true).TokenCount, 8)
	d.drainOutboxes()
	expectEqual(t, "write-off", d.expectBalanced().RestoreWriteOff, 0)
}

// The first skipped numbers share a block with a redeemed chain, and no chain after them is redeemed.
func TestShorterWindowsPassSkippedChainNumbersAfterAUsedBlock(t *testing.T) {
	for _, pause := range []time.Duration{4 * time.Second, time.Minute, 66 * time.Second, 24 * time.Hour} {
		d := newFundedDevice(t, payword.Cash, 1_000_000)
		d.upgradeToVersion4()
		d.resumeAfterPause(time.Minute)
		d.setPolicy(func(policy *Policy) { policy.RedemptionWindow = time.Hour })
		d.serveFor(10 * time.Second)
		long := d.openChain(payee, 100)
		d.redeemChain(long, 1, false)
		d.setPolicy(useShortWindows)
		d.serveFor(10 * time.Second)
		for range 2 {
			d.openChain(payee, 100)
			d.resumeAfterPause(pause)
		}
		d.openChain(payee, 100)
		d.serveFor(2 * time.Minute)
		// Without chain counts, a chain between two long runs waits for the seal.
		if balance := d.getBalance(payer); balance.Escrow > 20_000 || pause <= 30*time.Second && balance.Escrow != 10_000 {
			t.Errorf("after pauses of %v, the payer has %+v", pause, balance)
		}
		payerBlocks, payeeBlocks := d.shards[0].counterparts[1].issued[0].chains.blocks, d.shards[1].counterparts[0].received[0].marks.blocks
		if count := max(len(payerBlocks), len(payeeBlocks)); count > maxUnusedRun/sequencesPerBlock+4 {
			t.Errorf("after pauses of %v, a shard has %d blocks for four chains", pause, count)
		}
		expectEqual(t, "credit of the chain with the longer window", d.redeemChain(long, 2, false), Credit{TokenCount: 1})
		d.serveFor(2 * time.Hour)
		expectEqual(t, "payer balance after all windows", d.getBalance(payer), protocol.Balance{Cash: 999_800})
		d.expectBalanced()
	}
}

// shortenWindows opens a chain with a window of an hour, and then shortens the windows.
func (d *device) shortenWindows() {
	d.setPolicy(func(policy *Policy) { policy.RedemptionWindow = time.Hour })
	d.serveFor(10 * time.Second)
	d.openChain(payee, 100)
	d.setPolicy(useShortWindows)
	d.serveFor(10 * time.Second)
}

func TestChainBetweenTwoPausesIsRefundedByItsShorterWindow(t *testing.T) {
	for _, pause := range []time.Duration{4 * time.Second, 66 * time.Second, 10 * time.Minute, 24 * time.Hour} {
		d := newFundedDevice(t, payword.Cash, 1_000_000)
		d.upgradeShards()
		d.shortenWindows()
		for range 2 {
			d.openChain(payee, 100)
			d.resumeAfterPause(pause)
		}
		d.openChain(payee, 100)
		d.drainOutboxes()
		for _, shard := range d.shards {
			restoreShard(t, shard, encodeSnapshot(t, shard.Snapshot()))
		}
		d.serveFor(2 * time.Minute)
		expectEqual(t, "escrow of the chain with the longer window", d.getBalance(payer).Escrow, 10_000)
		if blockCount := len(d.shards[1].counterparts[0].received[0].marks.blocks); blockCount > 3 {
			t.Errorf("after pauses of %v, the payee's shard has %d blocks for three chains", pause, blockCount)
		}
		d.serveFor(2 * time.Hour)
		expectEqual(t, "payer balance after all windows", d.getBalance(payer), protocol.Balance{Cash: 1_000_000})
		d.expectBalanced()
	}
}

func TestUpgradeEndsAnEpochWithSkippedNumbers(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.upgradeToVersion4()
	d.shortenWindows()
	d.openChain(payee, 100)
	d.resumeAfterPause(time.Hour)
	d.upgradeShards()
	d.openChain(payee, 100)
	d.serveFor(2 * time.Minute)
	expectEqual(t, "escrow of the chain with the longer window", d.getBalance(payer).Escrow, 10_000)
	if blockCount := len(d.shards[1].counterparts[0].received[0].marks.blocks); blockCount > 4 {
		t.Errorf("the payee's shard has %d blocks for two chains", blockCount)
	}
}
