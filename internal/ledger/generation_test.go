package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (f *fixture) overrideShard(shard, generation uint16) {
	f.applyBatch(shard, func(b *Batch) { b.Append(&op.StartGeneration{Generation: generation}) })
}

// overrideTwice loses a chain with the first override of the payer's shard, which the payee's shard knows if isKnown.
// The second starts generation 1, after the clock has moved by step.
func overrideTwice(t *testing.T, lostGeneration uint16, isKnown bool, step time.Duration) (d *device, lost payword.Terms) {
	d = newFundedDevice(t, payword.Cash, 1_000_000)
	d.upgradeShards()
	disk := encodeSnapshot(t, d.shards[0].Snapshot())
	d.overrideShard(0, lostGeneration)
	lost = d.startDevice(payer).openChain(payee, 1000)
	if isKnown {
		d.drainOutboxes()
	}
	restoreShard(t, d.shards[0], disk)
	d.now = d.now.Add(step)
	d.overrideShard(0, 1)
	d.drainOutboxes()
	restoreShard(t, d.shards[1], encodeSnapshot(t, d.shards[1].Snapshot()))
	return d, lost
}

func TestChainOfAnUnknownOverrideIsLost(t *testing.T) {
	for _, first := range []struct {
		generation uint16
		isKnown    bool
	}{{1, false}, {1, true}, {3, false}} {
		t.Run(fmt.Sprintf("%+v", first), func(t *testing.T) {
			d, lost := overrideTwice(t, first.generation, first.isKnown, time.Second)
			funded := d.startDevice(payer).openChain(payee, 10)
			expectEqual(t, "credit of the lost chain", d.redeemChain(lost, 1000, true), Credit{Code: protocol.CodeChainLost})
			expectEqual(t, "credit of the new chain", d.redeemChain(funded, 4, false), Credit{TokenCount: 4})
			d.serveFor(time.Minute)
			expectEqual(t, "payer balance", d.getBalance(payer), protocol.Balance{Cash: 999_600})
			expectEqual(t, "unaligned shards", fmt.Sprint(d.expectBalanced().UnalignedShards), "[0]")
		})
	}
}

// Two restores of the same disks start the same generation.
func TestChainOfAnUnknownRestoreIsLostAfterAClockStep(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	disks := d.encodeShards()
	d.startRestoredGeneration(1, RestoreID{7}, 7)
	lost := d.startDevice(payer).openChain(payee, 1000)
	d.now = d.now.Add(-time.Minute)
	d.restoreFromSnapshots(disks...)
	funded := d.startDevice(payer).openChain(payee, 10)
	expectEqual(t, "generation of the lost chain", lost.Chain.Generation, funded.Chain.Generation)
	expectEqual(t, "credit of the lost chain", d.submitTerms(lost, 1000, true), Credit{Code: protocol.CodeChainLost})
	expectEqual(t, "tokens of the new chain", d.submitTerms(funded, 4, false).TokenCount, 4)
}

// The second override numbers its chains below those of the first, whose chains only a restore then refuses.
func TestChainOfAnUnknownOverrideIsLostAfterAClockStepAndARestore(t *testing.T) {
	d, lost := overrideTwice(t, 1, false, -time.Minute)
	// The numbers pass that of the lost chain, so that their order no longer shows the loss.
	d.resumeAfterPause(time.Hour)
	funded := d.startDevice(payer).openChain(payee, 10)
	expectEqual(t, "the funded chain has the higher number", funded.Chain.Sequence > lost.Chain.Sequence, true)
	d.restoreFromSnapshots(d.encodeShards()...)
	expectEqual(t, "credit of the lost chain", d.submitTerms(lost, 1000, true), Credit{Code: protocol.CodeChainLost})
	expectEqual(t, "tokens of the funded chain", d.submitTerms(funded, 4, false).TokenCount, 4)
}

func TestNoClockMakesAnOverrideRefuseAFundedChain(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.upgradeShards()
	var chains []payword.Terms
	for index, year := range []int{1960, 2040, 2030, 2200, 2027} {
		d.now = time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
		d.overrideShard(0, uint16(index+1))
		chains = append(chains, d.startDevice(payer).openChain(payee, 10))
		expectEqual(t, fmt.Sprint("credit before the announcement in ", year), d.redeemChain(chains[index], 1, false), Credit{TokenCount: 1})
		d.drainOutboxes()
	}
	for index, isConsistent := range []bool{false, true} {
		for id, shard := range d.shards {
			d.applyBatch(uint16(id), func(b *Batch) {
				b.Append(&op.StartGeneration{Generation: uint16(10 + index), IsConsistent: isConsistent})
			})
			shard.MarkRestored(RestoreID{byte(1 + index)}, uint32(7+index))
		}
		d.drainOutboxes()
		chains = append(chains, d.startDevice(payer).openChain(payee, 10))
	}
	for _, terms := range chains {
		expectEqual(t, fmt.Sprint("code of chain ", terms.Chain), d.redeemChain(terms, 2, true).Code, protocol.CodeOK)
	}
	d.drainOutboxes()
	expectEqual(t, "payer balance", d.getBalance(payer), protocol.Balance{Cash: 1_000_000 - 200*int64(len(chains))})
}

func TestOverriddenPayeeShardHearsOfLostChainsAgain(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.upgradeShards()
	payerDisk, payeeDisk := encodeSnapshot(t, d.shards[0].Snapshot()), encodeSnapshot(t, d.shards[1].Snapshot())
	lost := []payword.Terms{d.openChain(payee, 100)}
	d.overrideShard(0, 1)
	lost = append(lost, d.startDevice(payer).openChain(payee, 100))
	restoreShard(t, d.shards[0], payerDisk)
	d.now = d.now.Add(time.Second)
	d.overrideShard(0, 1)
	d.drainOutboxes()

	restoreShard(t, d.shards[1], payeeDisk)
	d.overrideShard(1, 1)
	d.drainOutboxes()
	for _, terms := range lost {
		expectEqual(t, fmt.Sprint("credit of chain ", terms.Chain), d.redeemChain(terms, 100, true), Credit{Code: protocol.CodeChainLost})
	}
}
