package ledger

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// The benchmarks use shards of the size that 20 million accounts and 2.3 million
// viewers give on 16 shards.
const (
	benchmarkAccountCount = 1_250_000
	benchmarkViewerCount  = 144_000
)

// loadGenerator opens and redeems chains between uniformly random viewers on
// two shards, and measures only the time in Apply.
type loadGenerator struct {
	*fixture
	random  *rand.Rand
	batch   *Batch
	results Results
	viewers [2][]*device
	// openChains is a queue of the chains that each shard's accounts receive.
	openChains [2][]payword.Terms
	elapsed    time.Duration
	entryBytes int
}

func newLoadGenerator(t testing.TB, accountCount, viewerCount int) *loadGenerator {
	g := &loadGenerator{fixture: newFixture(t, 2), random: rand.New(rand.NewPCG(1, 2)), batch: NewBatch(2)}
	for shard := range 2 {
		for number := range accountCount {
			id := makeAccountID(2*number + shard)
			g.batch.Append(&op.Deposit{Account: id, Reference: Reference(id), Amount: 1e10, Class: payword.Allowance})
			if g.batch.Len() == 1024 || number == accountCount-1 {
				g.flushBatch(uint16(shard))
			}
		}
	}
	for _, number := range g.random.Perm(2 * accountCount)[:2*viewerCount] {
		g.viewers[number%2] = append(g.viewers[number%2], g.startDevice(makeAccountID(number)))
	}
	return g
}

func (g *loadGenerator) flushBatch(shard uint16) {
	entry := g.batch.Finish(g.now, g.tariff)
	start := time.Now()
	if err := g.shards[shard].Apply(entry, &g.results); err != nil {
		g.t.Fatal(err)
	}
	g.elapsed += time.Since(start)
	g.entryBytes += len(entry)
	g.batch.Reset()
}

func (g *loadGenerator) drawViewer(shard uint16) *device {
	return g.viewers[shard][g.random.IntN(len(g.viewers[shard]))]
}

func (g *loadGenerator) openBatch(shard uint16, size int) {
	var payees []payword.AccountID
	for range size {
		d := g.drawViewer(shard)
		payees = append(payees, g.drawViewer(1-shard).account)
		g.batch.Open(d.account, d.buildOpen(payees[len(payees)-1], 64))
	}
	g.flushBatch(shard)
	for index, result := range g.results.Operations {
		expectEqual(g.t, "code of an open", result.Grants[0].Code, protocol.CodeOK)
		g.openChains[1-shard] = append(g.openChains[1-shard], buildTerms(payword.AccountID{}, payees[index], g.tariff, result.Grants[0]))
	}
}

// redeemBatch takes size random open chains, closes all but abandonedFraction of
// them, and settles.
func (g *loadGenerator) redeemBatch(shard uint16, size int, abandonedFraction float64) {
	for range size {
		chains := g.openChains[shard]
		index := g.random.IntN(len(chains))
		redemption := payword.Redemption{Terms: chains[index], Index: 32, Final: g.random.Float64() >= abandonedFraction}
		chains[index], g.openChains[shard] = chains[0], chains[1:]
		g.batch.Redeem(redemption.Terms.Payee.Account, []payword.Redemption{redemption})
	}
	g.flushBatch(shard)
	for _, result := range g.results.Operations {
		expectEqual(g.t, "credit", result.Credits[0], Credit{TokenCount: 32, Index: protocol.NewKnownIndex(32)})
	}
	if message, itemCount := g.shards[shard].AppendSettlement(nil, 1-shard, Cursor{}); itemCount > 0 {
		g.batch.Append(&op.Deliver{Message: message})
		g.flushBatch(1 - shard)
		g.batch.Append(g.results.Operations[0].Cursor.BuildAcknowledge(1 - shard))
		g.flushBatch(shard)
	}
}

// measureChainMemory returns the bytes in the chain tables of all shards.
func (g *loadGenerator) measureChainMemory() (size int) {
	for _, shard := range g.shards {
		for _, counterpart := range shard.counterparts {
			size += measureBlocks(counterpart.issued[0].chains.blocks)
			for _, received := range counterpart.received {
				size += measureBlocks(received.marks.blocks)
			}
		}
	}
	return size
}

func measureBlocks[Value comparable](blocks []numberedBlock[Value]) (size int) {
	for _, numbered := range blocks {
		block := numbered.block
		size += int(unsafe.Sizeof(numbered)+unsafe.Sizeof(*block)) + len(codec.ViewBytes(block.values[:cap(block.values)]))
	}
	return size
}

func TestAbandonedChainTakesAtMost32Bytes(t *testing.T) {
	for _, fraction := range []float64{0.03, 0.14, 0.3} {
		g := newLoadGenerator(t, 100, 100)
		for range 30 {
			g.openBatch(0, sequencesPerBlock)
			g.redeemBatch(1, sequencesPerBlock, fraction)
		}
		size := float64(g.measureChainMemory()) / float64(g.shards[0].Status().OpenChainCount)
		t.Logf("abandoned fraction %v: %.1f bytes for each chain, on both shards together", fraction, size)
		if size > 32 {
			t.Errorf("size is %.1f bytes, expected at most 32", size)
		}
	}
}

func TestApplyDoesNotAllocate(t *testing.T) {
	if isRaceDetectorEnabled() {
		t.Skip("the race detector makes a sync.Pool drop items at random")
	}
	d := newFundedDevice(t, payword.Cash, 1e9)
	localPayee := makeAccountID(2)
	redemptions := []payword.Redemption{{Terms: d.openChain(localPayee, payword.MaxChainLength)}}
	request, batch, results := d.buildOpen(payee, 1), NewBatch(2), new(Results)
	allocationCount := testing.AllocsPerRun(500, func() {
		request.Sequence++
		redemptions[0].Index++
		batch.Reset()
		batch.Open(payer, request)
		batch.Redeem(localPayee, redemptions)
		if err := d.shards[0].Apply(batch.Finish(d.now, d.tariff), results); err != nil || results.Operations[1].Credits[0].TokenCount != 1 {
			t.Fatalf("Apply gave %+v and error %v, expected one credited token", results.Operations, err)
		}
	})
	expectEqual(t, "allocations for each entry", allocationCount, 0)
}

// BenchmarkApply reports the time in Apply for each open or final redemption,
// settlement included, with 875,000 open chains on each shard.
func BenchmarkApply(b *testing.B) {
	g := newLoadGenerator(b, benchmarkAccountCount, benchmarkViewerCount)
	g.upgradeShards()
	for round := range 1750 {
		g.openBatch(uint16(round%2), 1000)
	}
	g.runBatchBenchmarks(b, "batch=")
	for _, viewers := range g.viewers {
		for _, d := range viewers {
			d.session, d.sequence = g.nameSession(), 0
			d.applyOpen(d.buildOpen(makeAccountID(2*benchmarkAccountCount+int(d.findShard(d.account))), 1))
		}
	}
	g.runBatchBenchmarks(b, "client-sessions/batch=")
}

func (g *loadGenerator) runBatchBenchmarks(b *testing.B, prefix string) {
	for _, size := range []int{8, 64, 1024} {
		b.Run(fmt.Sprint(prefix, size), func(b *testing.B) {
			g.t, g.elapsed, g.entryBytes = b, 0, 0
			operationCount := 0
			for shard := uint16(0); operationCount < b.N; shard = 1 - shard {
				g.openBatch(shard, size)
				g.redeemBatch(1-shard, size, 0.03)
				operationCount += 2 * size
			}
			b.ReportMetric(float64(g.elapsed.Nanoseconds())/float64(operationCount), "ns/op")
			b.ReportMetric(float64(g.entryBytes)/float64(operationCount), "log-bytes/op")
		})
	}
}

// BenchmarkDeposit reports the time in Apply for a claim and a deposit that
// creates an account.
func BenchmarkDeposit(b *testing.B) {
	g := &loadGenerator{fixture: newFixture(b, 1), batch: NewBatch(1)}
	for number := range b.N {
		deposit := op.Deposit{Account: makeAccountID(number), Reference: g.makeReference(), Amount: 1, Class: payword.Cash}
		g.batch.Append(&op.ClaimReference{Account: deposit.Account, Reference: deposit.Reference})
		if g.batch.Append(&deposit); g.batch.Len() >= 4096 || number == b.N-1 {
			g.flushBatch(0)
		}
	}
	b.ReportMetric(float64(g.elapsed.Nanoseconds())/float64(b.N), "ns/op")
}

func BenchmarkSnapshot(b *testing.B) {
	g := newLoadGenerator(b, benchmarkAccountCount, benchmarkViewerCount)
	for range 875 {
		g.openBatch(0, 1000)
	}
	shard := g.shards[0]
	data, snapshot := encodeSnapshot(b, shard.Snapshot()), shard.Snapshot()
	defer snapshot.Release()
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"capture", func() error { shard.Snapshot().Release(); return nil }},
		{"write", func() error { _, err := snapshot.WriteTo(io.Discard); return err }},
		{"report", func() error { snapshot.Report(); return nil }},
		{"restore", func() error { return shard.Restore(bytes.NewReader(data)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				if err := step.run(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(data))/1e6, "snapshot-MB")
		})
	}
}

// BenchmarkAlignShards restores two shards of the peak's size. Each further shard has a goroutine of its own.
func BenchmarkAlignShards(b *testing.B) {
	g := newLoadGenerator(b, benchmarkAccountCount, benchmarkViewerCount)
	for round := range 1750 {
		g.openBatch(uint16(round%2), 1000)
	}
	for b.Loop() {
		g.startRestoredGeneration(g.findNextGeneration(), RestoreID{1}, 1)
	}
	b.ReportMetric(float64(g.shards[0].survivors.rows.rowCount), "survivors/shard")
}

// BenchmarkConflictsWithSurvivor measures the lookup that a chain from before a restore needs at the leader, and again in Apply.
func BenchmarkConflictsWithSurvivor(b *testing.B) {
	g := newLoadGenerator(b, benchmarkViewerCount, benchmarkViewerCount)
	for range 875 {
		g.openBatch(0, 1000)
	}
	g.startRestoredGeneration(1, RestoreID{1}, 1)
	for chains := g.openChains[1]; b.Loop(); {
		g.shards[1].ConflictsWithSurvivor(&chains[g.random.IntN(len(chains))])
	}
}

func isRaceDetectorEnabled() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
