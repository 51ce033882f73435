package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/feed"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	testShardCount   = 3
	testAccountCount = 20
	testClusterID    = "test"
)

// testCluster is real shards under random traffic. It implements Source.
type testCluster struct {
	t *testing.T
	// stepsPerRead lets traffic continue while the archive reads.
	stepsPerRead int

	mutex    sync.Mutex
	random   *rand.Rand
	now      time.Time
	shards   []*ledger.Shard
	records  [testShardCount][]feed.Record
	accounts []payword.AccountID
	chains   []payword.Terms
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	t.Logf("seed %d", seed)
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)}
	for id := range uint16(testShardCount) {
		c.shards = append(c.shards, ledger.NewShard(id, testShardCount))
	}
	for number := range testAccountCount {
		c.accounts = append(c.accounts, payword.DeriveAccountID(nil, fmt.Sprint(number)))
	}
	return c
}

func (c *testCluster) applyBatch(shard uint16, build func(*ledger.Batch)) ledger.Result {
	batch, results := ledger.NewBatch(testShardCount), new(ledger.Results)
	build(batch)
	entry, previousHash := batch.Finish(c.now, ledger.DefaultTariff()), c.shards[shard].Position().Hash
	if err := c.shards[shard].Apply(entry, results); err != nil {
		panic(err)
	}
	c.records[shard] = append(c.records[shard], feed.Record{Position: c.shards[shard].Position(), PreviousHash: previousHash, Entry: entry})
	return results.Operations[0]
}

func (c *testCluster) startSession(account payword.AccountID) payword.SessionID {
	return c.applyBatch(account.Shard(testShardCount), func(b *ledger.Batch) { b.StartSession(account) }).Session
}

func (c *testCluster) openChain(payer, payee payword.AccountID) (terms payword.Terms, granted bool) {
	handle := payword.Handle{Account: payee}
	request := &protocol.Open{Session: c.startSession(payer), Sequence: 1, UseCash: true, Chains: []protocol.ChainRequest{{Payee: handle, Length: 50}}}
	result := c.applyBatch(payer.Shard(testShardCount), func(b *ledger.Batch) { b.Open(payer, request) })
	grant := result.Grants[0]
	terms = payword.Terms{Chain: grant.Chain, Length: grant.Length, Class: grant.Class, Price: result.Tariff.Price, Fee: result.Tariff.Fee, Payee: handle}
	return terms, grant.Code == protocol.CodeOK
}

func (c *testCluster) redeemChain(terms payword.Terms, index uint16, final bool) ledger.Credit {
	redemptions := []payword.Redemption{{Terms: terms, Index: index, Final: final}}
	return c.applyBatch(terms.Chain.PayeeShard, func(b *ledger.Batch) { b.Redeem(terms.Payee.Account, redemptions) }).Credits[0]
}

func (c *testCluster) runSteps(count int) {
	for range count {
		account := c.accounts[c.random.IntN(len(c.accounts))]
		shard, reference := account.Shard(testShardCount), ledger.HashReference(fmt.Sprint(account, c.random.IntN(20)))
		switch draw := c.random.IntN(20); {
		case draw < 3:
			class := ledger.Classes[c.random.IntN(3)]
			deposit := &ledger.Deposit{Account: account, Reference: reference, Amount: 50_000, Class: class, Disputable: class != payword.Promo}
			c.applyBatch(shard, func(b *ledger.Batch) { b.Deposit(deposit) })
		case draw < 4:
			c.applyBatch(shard, func(b *ledger.Batch) { b.ChargeBack(account, reference) })
		case draw < 5:
			request := &protocol.Spend{Session: c.startSession(account), Sequence: 1, Purpose: protocol.PurposeQuality, Amount: 9000}
			c.applyBatch(shard, func(b *ledger.Batch) { b.Spend(account, request) })
		case draw < 9:
			if terms, granted := c.openChain(account, c.accounts[c.random.IntN(len(c.accounts))]); granted {
				c.chains = append(c.chains, terms)
			}
		case draw < 16 && len(c.chains) > 0:
			terms := c.chains[len(c.chains)-1-c.random.IntN(min(5, len(c.chains)))]
			c.redeemChain(terms, uint16(c.random.IntN(int(terms.Length)+1)), draw%2 == 0)
		default:
			c.deliverSettlement(shard, uint16(c.random.IntN(testShardCount)))
		}
	}
}

func (c *testCluster) deliverSettlement(source, destination uint16) {
	if message, itemCount := c.shards[source].AppendSettlement(nil, destination, ledger.Cursor{}); itemCount > 0 {
		cursor := c.applyBatch(destination, func(b *ledger.Batch) { b.Deliver(message) }).Cursor
		c.applyBatch(source, func(b *ledger.Batch) { b.Acknowledge(destination, cursor) })
	}
}

// dropRecords empties the spools, as when an archive has been stopped for too long.
func (c *testCluster) dropRecords() { c.records = [testShardCount][]feed.Record{} }

func (c *testCluster) ReadEntries(_ context.Context, shard uint16, after ledger.Position) (data []byte, _ *ledger.Position, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runSteps(c.stepsPerRead)
	for _, record := range c.records[shard] {
		if (len(data) > 0 || record.Follows(after)) && len(data) < 20_000 {
			data = codec.Append(data, &record)
		}
	}
	current := c.shards[shard].Position()
	if len(data) == 0 && after != current {
		return nil, nil, protocol.NewError(protocol.CodeNotFound)
	}
	return data, &current, nil
}

func (c *testCluster) ReadSnapshot(_ context.Context, shard uint16, consume func(ledger.Position, io.Reader) error) error {
	c.mutex.Lock()
	c.runSteps(c.stepsPerRead)
	snapshot := c.shards[shard].Snapshot()
	c.mutex.Unlock()
	defer snapshot.Release()
	var buffer bytes.Buffer
	if _, err := snapshot.WriteTo(&buffer); err != nil {
		return err
	}
	return consume(snapshot.Position(), &buffer)
}

// updateArchive opens the archive as a new process would.
func (c *testCluster) updateArchive(directory string, update func(*Writer)) {
	c.t.Helper()
	writer, err := OpenWriter(directory, testClusterID, testShardCount)
	testutil.RequireNoError(c.t, err)
	defer func() { testutil.RequireNoError(c.t, writer.Close()) }()
	update(writer)
}

func (c *testCluster) backUp(directory string) {
	c.t.Helper()
	c.updateArchive(directory, func(writer *Writer) {
		testutil.RequireNoError(c.t, writer.Fetch(c.t.Context(), c))
		testutil.RequireNoError(c.t, writer.Summarize(c.t.Context(), c))
	})
}

func (c *testCluster) openArchive(directory string) *Archive {
	c.t.Helper()
	stored, err := Open(directory, testClusterID)
	testutil.RequireNoError(c.t, err)
	return stored
}

// restore replaces the shards with those restored from directory.
func (c *testCluster) restore(directory string, options RestoreOptions) (restored *Restored) {
	c.t.Helper()
	c.updateArchive(directory, func(writer *Writer) {
		var err error
		restored, err = writer.Restore(c.t.Context(), options)
		testutil.RequireNoError(c.t, err)
	})
	c.shards = restored.Shards
	c.dropRecords()
	return restored
}

func (c *testCluster) getBalance(account payword.AccountID) protocol.Balance {
	return c.shards[account.Shard(testShardCount)].Balance(account)
}
