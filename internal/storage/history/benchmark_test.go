package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/hugepages"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// paymentLoad opens, redeems and settles chains between uniformly random payers
// and Zipf-distributed payees, on a leader and a follower of each shard.
type paymentLoad struct {
	t      testing.TB
	now    time.Time
	random *rand.Rand
	zipf   *rand.Zipf
	shards []*loadedShard
	payers []payer
	// leaderTime and followerTime are the times spent in Apply.
	leaderTime, followerTime time.Duration
}

type loadedShard struct {
	leader, follower *DurableRecorder
	batch            *ledger.Batch
	results          ledger.Results
	// callbacks receive the results of the operations in batch.
	callbacks []func(*ledger.Result)
}

type payer struct {
	account payword.AccountID
	request protocol.Open
}

func newPaymentLoad(t testing.TB, shardCount uint16, accountCount int) *paymentLoad {
	l := &paymentLoad{t: t, now: firstDay, random: rand.New(rand.NewPCG(1, 2)), payers: make([]payer, accountCount)}
	l.zipf = rand.NewZipf(l.random, 1.001, 1, uint64(accountCount-1))
	for id := range shardCount {
		shard := &loadedShard{leader: NewDurableRecorder(id, shardCount), follower: NewDurableRecorder(id, shardCount), batch: ledger.NewBatch(shardCount)}
		shard.leader.Store.Directory, shard.follower.Store.Directory = t.TempDir(), t.TempDir()
		shard.appendOperation(&op.Upgrade{Version: op.LatestVersion}, nil)
		l.shards = append(l.shards, shard)
	}
	for number := range l.payers {
		p := &l.payers[number]
		p.account = deriveAccount(number)
		shard := l.findShard(p.account)
		shard.appendOperation(&op.StartSession{Account: p.account}, func(result *ledger.Result) { p.request.Session = result.Session })
		shard.appendOperation(&op.Deposit{Account: p.account, Reference: ledger.Reference(p.account), Amount: 1e10, Class: payword.Allowance}, nil)
		if number%10_000 == 0 || number == accountCount-1 {
			l.applyBatches()
		}
	}
	return l
}

func (s *loadedShard) appendOperation(operation op.Operation, callback func(*ledger.Result)) {
	s.batch.Append(operation)
	s.callbacks = append(s.callbacks, callback)
}

func (l *paymentLoad) findShard(account payword.AccountID) *loadedShard {
	return l.shards[account.Shard(uint16(len(l.shards)))]
}

func (l *paymentLoad) applyBatches() {
	for _, shard := range l.shards {
		entry := shard.batch.Finish(l.now, ledger.DefaultTariff())
		start := time.Now()
		testutil.RequireNoError(l.t, shard.leader.Apply(entry, &shard.results))
		middle := time.Now()
		testutil.RequireNoError(l.t, shard.follower.Apply(entry, nil))
		l.leaderTime, l.followerTime = l.leaderTime+middle.Sub(start), l.followerTime+time.Since(middle)
		shard.batch.Reset()
	}
	for _, shard := range l.shards {
		for index := range shard.results.Operations {
			if result := &shard.results.Operations[index]; result.Code != protocol.CodeOK {
				l.t.Fatalf("operation %d has code %v, expected OK", index, result.Code)
			} else if callback := shard.callbacks[index]; callback != nil {
				callback(result)
			}
		}
		shard.callbacks = shard.callbacks[len(shard.results.Operations):]
	}
}

// runRound opens chainCount chains, redeems those of the previous round, and settles those of the one before.
func (l *paymentLoad) runRound(chainCount int) {
	for range chainCount {
		p, payee := &l.payers[l.random.IntN(len(l.payers))], l.payers[l.zipf.Uint64()].account
		for p.account == payee {
			p = &l.payers[l.random.IntN(len(l.payers))]
		}
		p.request.Sequence++
		p.request.Chains = append(p.request.Chains[:0], protocol.ChainRequest{Payee: payword.Handle{Account: payee}, Length: 32})
		shard := l.findShard(p.account)
		shard.batch.Open(p.account, &p.request)
		shard.callbacks = append(shard.callbacks, func(result *ledger.Result) { l.appendRedemption(payee, result) })
	}
	for _, source := range l.shards {
		for id, destination := range l.shards {
			if message, itemCount := source.leader.Ledger.AppendSettlement(nil, uint16(id), ledger.Cursor{}); itemCount > 0 {
				destination.appendOperation(&op.Deliver{Message: message}, func(result *ledger.Result) {
					source.appendOperation(result.Cursor.BuildAcknowledge(uint16(id)), nil)
				})
			}
		}
	}
	l.applyBatches()
}

func (l *paymentLoad) appendRedemption(payee payword.AccountID, opened *ledger.Result) {
	grant, shard := opened.Grants[0], l.findShard(payee)
	terms := payword.Terms{Chain: grant.Chain, Class: grant.Class, Price: opened.Tariff.Price, Fee: opened.Tariff.Fee}
	shard.batch.Redeem(payee, []payword.Redemption{{Terms: terms, Index: uint16(1 + l.random.IntN(int(grant.Length))), Final: true}})
	shard.callbacks = append(shard.callbacks, nil)
}

// BenchmarkApply reports the time in Apply for each open or redemption, at the sizes of `chunkpay bench ledger`.
func BenchmarkApply(b *testing.B) {
	const chainCount = 30_000
	testutil.RequireNoError(b, hugepages.AdviseHeap())
	l := newPaymentLoad(b, 16, 1_000_000)
	for range 30 {
		l.runRound(chainCount)
	}
	l.leaderTime, l.followerTime = 0, 0
	for b.Loop() {
		l.runRound(chainCount)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(l.leaderTime)/float64(2*chainCount*b.N), "leader-ns/op")
	b.ReportMetric(float64(l.followerTime)/float64(2*chainCount*b.N), "follower-ns/op")
}
