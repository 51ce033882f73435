package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestClosedChainKeepsItsIndexForTheRetention(t *testing.T) {
	for _, index := range []uint16{0, 25, payword.MaxChainLength} {
		// Each tag is used, at the start, in the middle and at the end of its period.
		for delay := time.Duration(0); delay <= markTagCount*markPeriod; delay += markPeriod/2 - time.Second {
			d := newFundedDevice(t, payword.Cash, 1e9)
			d.upgradeShards()
			d.applyBatch(0, func(b *Batch) { b.SetPolicy(DefaultPolicy()) })
			closed, open := d.openChain(payee, payword.MaxChainLength), d.openChain(payee, 100)
			d.redeemChain(open, 7, false)
			d.serveFor(delay)
			d.redeemChain(closed, index, true)
			d.serveFor(protocol.ClosedIndexRetention)
			restoreShard(t, d.shards[1], encodeSnapshot(t, d.shards[1].Snapshot()))
			name := fmt.Sprintf("index %d after %v: ", index, delay)
			expectEqual(t, name+"repeat", d.applyRedemption(closed, payword.MaxChainLength, false),
				Credit{Code: protocol.CodeAlreadyFinal, Index: protocol.NewKnownIndex(index), WasFinalized: true})
			expectEqual(t, name+"advances", d.shards[1].WouldAdvance(&payword.Redemption{Terms: closed, Final: true}), false)
			d.expectBalanced()

			// The removal must not change the marks that a snapshot shares.
			snapshot := d.shards[1].Snapshot()
			hash := snapshot.Hash()
			d.serveFor(markPeriod)
			expectEqual(t, name+"hash of the snapshot", snapshot.Hash(), hash)
			snapshot.Release()
			expectEqual(t, name+"late repeat", d.applyRedemption(closed, index, true),
				Credit{Code: protocol.CodeAlreadyFinal, WasFinalized: true})
			expectEqual(t, name+"open chain", d.applyRedemption(open, 5, false), Credit{Index: protocol.NewKnownIndex(7)})
		}
	}
}

func TestSealDoesNotSettleAClosedChainAgain(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1e9)
	d.upgradeShards()
	terms := d.openChain(payee, 100)
	d.redeemChain(terms, 25, true)
	d.drainOutboxes()
	received := &d.shards[1].counterparts[0].received[0]
	received.epochs = append(received.epochs, epoch{end: terms.Chain.Sequence + 1, deadline: time.Second})
	d.applyBatch(1, func(b *Batch) { b.Append(&op.Tick{Elapsed: time.Second}) })
	expectEqual(t, "items, of which one is the seal", d.shards[1].Status().OutboxLength, 1)
}

// BenchmarkClosedIndexes runs one pair of shards in the steady state of 8,192 closed chains a second, which is
// the load of a whole shard at the peak. It reports the memory of the marks, and the time of the ticks that free it.
func BenchmarkClosedIndexes(b *testing.B) {
	const chainsPerSecond, warmUpSeconds, openChainCount = 8192, 420, 875 * 1024
	g := newLoadGenerator(b, benchmarkAccountCount, benchmarkViewerCount)
	g.upgradeShards()
	for range openChainCount / 1024 {
		g.openBatch(0, 1024)
	}
	var tickTime, longestTick time.Duration
	markBytes, secondCount := 0, 0
	for ; secondCount < warmUpSeconds+2*int(markPeriod/time.Second); secondCount++ {
		for range chainsPerSecond / 1024 {
			g.openBatch(0, 1024)
			g.redeemBatch(1, 1024, 0)
		}
		g.elapsed = 0
		g.batch.Append(&op.Tick{Elapsed: time.Second})
		g.flushBatch(1)
		if secondCount >= warmUpSeconds {
			tickTime, longestTick = tickTime+g.elapsed, max(longestTick, g.elapsed)
			markBytes = max(markBytes, measureBlocks(g.shards[1].counterparts[0].received[0].marks.blocks))
		}
	}
	b.ReportMetric(float64(tickTime.Nanoseconds())/float64((secondCount-warmUpSeconds)*chainsPerSecond), "ns/op")
	b.ReportMetric(longestTick.Seconds()*1e3, "longest-tick-ms")
	b.ReportMetric(float64(markBytes)/1e6, "marks-MB")
}

func TestOnlyAChainThatSurvivesARestoreIsStatedAsFinalized(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1e9)
	d.upgradeShards()
	settled, uncredited, survivor := d.openChain(payee, 100), d.openChain(payee, 100), d.openChain(payee, 100)
	d.redeemChain(settled, 3, false)
	// The payee's shard loses two final redemptions, which the payer's has settled.
	earlier := encodeSnapshot(t, d.shards[1].Snapshot())
	d.redeemChain(settled, 5, true)
	d.redeemChain(uncredited, 5, true)
	d.drainOutboxes()
	restoreShard(t, d.shards[1], earlier)
	for id, shard := range d.shards {
		d.applyBatch(uint16(id), func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
		shard.MarkRestored(RestoreID{1}, 1)
	}
	AlignShards(d.shards)
	expectEqual(t, "chain that the restore has closed", d.applyRedemption(settled, 5, true), Credit{Code: protocol.CodeAlreadyFinal})
	expectEqual(t, "chain without credit", d.applyRedemption(uncredited, 5, true),
		Credit{Code: protocol.CodeChainLost, Index: protocol.NewKnownIndex(0)})
	d.redeemChain(survivor, 4, true)
	expectEqual(t, "repeat on the survivor", d.applyRedemption(survivor, 4, true),
		Credit{Code: protocol.CodeAlreadyFinal, Index: protocol.NewKnownIndex(4), WasFinalized: true})
}
