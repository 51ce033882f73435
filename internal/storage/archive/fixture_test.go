package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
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
	// servesFromFollower omits the shard's position from each response with records.
	servesFromFollower bool

	mutex    sync.Mutex
	random   *rand.Rand
	now      time.Time
	keepers  []*history.DurableRecorder
	shards   []*ledger.Shard
	records  [testShardCount][]feed.Record
	accounts []payword.AccountID
	// spills holds the files of all shards by name.
	spills map[string][]byte
	chains []payword.Terms
	// expectedDays sums the events of each account and date, without package history.
	expectedDays map[payword.AccountID]map[string]history.Totals
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	t.Logf("seed %d", seed)
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)}
	c.spills = map[string][]byte{}
	c.expectedDays = map[payword.AccountID]map[string]history.Totals{}
	c.resetShards()
	for number := range testAccountCount {
		c.accounts = append(c.accounts, payword.DeriveAccountID(nil, fmt.Sprint(number)))
	}
	return c
}

func (c *testCluster) resetShards() {
	c.keepers, c.shards = nil, nil
	for id := range uint16(testShardCount) {
		spillSet := history.NewDurableRecorder(id, testShardCount)
		spillSet.Store.Directory = c.t.TempDir()
		spillSet.SetObserver(c.sumEvent)
		c.keepers, c.shards = append(c.keepers, spillSet), append(c.shards, spillSet.Ledger)
	}
}

func (c *testCluster) sumEvent(event *ledger.Event) {
	if c.expectedDays[event.Account] == nil {
		c.expectedDays[event.Account] = map[string]history.Totals{}
	}
	date := c.now.Format(time.DateOnly)
	totals := c.expectedDays[event.Account][date]
	switch event.Kind {
	case ledger.EventDeposited:
		totals.Deposited += event.Amount
	case ledger.EventSettled:
		totals.Paid, totals.Refunded = totals.Paid+event.Amount, totals.Refunded+event.Refund
	case ledger.EventEarned:
		totals.Earned, totals.Fees = totals.Earned+event.Amount, totals.Fees+event.Fee
	case ledger.EventSpentQuality:
		totals.SpentQuality += event.Amount
	case ledger.EventChargedBack, ledger.EventDebtIncurred:
		totals.ChargedBack += event.Amount
	default:
		return
	}
	c.expectedDays[event.Account][date] = totals
}

func (c *testCluster) applyBatch(shard uint16, build func(*ledger.Batch)) ledger.Result {
	batch, results := ledger.NewBatch(testShardCount), new(ledger.Results)
	build(batch)
	files := map[int][]byte{}
	c.keepers[shard].OnSpill = func(index int, file []byte) { files[index] = file }
	entry, previousHash := batch.Finish(c.now, ledger.DefaultTariff()), c.shards[shard].Position().Hash
	if err := c.keepers[shard].Apply(entry, results); err != nil {
		panic(err)
	}
	for index, file := range files {
		c.spills[references.FormatName(index, c.shards[shard].ListSpills()[index].Checksum)] = file
	}
	c.records[shard] = append(c.records[shard], feed.Record{Position: c.shards[shard].Position(), PreviousHash: previousHash, Entry: ledger.StripTexts(entry)})
	return results.Operations[0]
}

func (c *testCluster) startSession(account payword.AccountID) payword.SessionID {
	return c.applyBatch(account.Shard(testShardCount), func(b *ledger.Batch) { b.Append(&op.StartSession{Account: account}) }).Session
}

func (c *testCluster) openChain(payer, payee payword.AccountID) (terms payword.Terms, granted bool) {
	handle := payword.Handle{Account: payee}
	request := &protocol.Open{Session: c.startSession(payer), Sequence: 1, UseCash: true, Chains: []protocol.ChainRequest{{Payee: handle, Length: 50}}}
	result := c.applyBatch(payer.Shard(testShardCount), func(b *ledger.Batch) { b.Open(payer, request) })
	grant := result.Grants[0]
	terms = payword.Terms{Chain: grant.Chain, Length: grant.Length, Class: grant.Class, Price: result.Tariff.Price, Fee: result.Tariff.Fee}
	terms.Payer, terms.Payee = payer, handle
	return terms, grant.Code == protocol.CodeOK
}

func (c *testCluster) redeemChain(terms payword.Terms, index uint16, final bool) ledger.Credit {
	if c.shards[terms.Chain.PayeeShard].ConflictsWithSurvivor(&terms) {
		return ledger.Credit{Code: protocol.CodeChainLost}
	}
	redemptions := []payword.Redemption{{Terms: terms, Index: index, Final: final}}
	return c.applyBatch(terms.Chain.PayeeShard, func(b *ledger.Batch) { b.Redeem(terms.Payee.Account, redemptions) }).Credits[0]
}

func (c *testCluster) runSteps(count int) {
	for range count {
		account := c.accounts[c.random.IntN(len(c.accounts))]
		shard, reference := account.Shard(testShardCount), op.HashReference(fmt.Sprint(account, c.random.IntN(20)))
		switch draw := c.random.IntN(20); {
		case draw < 3:
			class := ledger.Classes[c.random.IntN(3)]
			deposit := &op.Deposit{Account: account, Reference: reference, Amount: 50_000, Class: class, Disputable: class != payword.Promo}
			c.applyBatch(shard, func(b *ledger.Batch) { b.Append(deposit) })
		case draw < 4:
			c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.ChargeBack{Account: account, Reference: reference}) })
		case draw < 5:
			request := &protocol.Spend{Session: c.startSession(account), Sequence: 1, Purpose: protocol.PurposeQuality, Amount: 9000}
			c.applyBatch(shard, func(b *ledger.Batch) { b.Append(ledger.NewSpend(account, request)) })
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
		cursor := c.applyBatch(destination, func(b *ledger.Batch) { b.Append(&op.Deliver{Message: message}) }).Cursor
		c.applyBatch(source, func(b *ledger.Batch) { b.Append(cursor.BuildAcknowledge(destination)) })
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
	if len(data) > 0 && c.servesFromFollower {
		return data, nil, nil
	}
	return data, &current, nil
}

func (c *testCluster) ReadSnapshot(_ context.Context, shard uint16, consume func(ledger.Position, io.Reader) error) error {
	c.mutex.Lock()
	c.runSteps(c.stepsPerRead)
	snapshot := c.keepers[shard].Snapshot()
	snapshot.RemoveTexts()
	c.mutex.Unlock()
	defer snapshot.Release()
	var buffer bytes.Buffer
	if _, err := snapshot.WriteTo(&buffer); err != nil {
		return err
	}
	return consume(snapshot.Position(), &buffer)
}

func (c *testCluster) ReadHistoryFile(_ context.Context, shard uint16, segment history.Segment) ([]byte, error) {
	if !slices.Contains(c.keepers[shard].GetCatalog().Closed, segment) {
		return nil, protocol.NewError(protocol.CodeNotFound)
	}
	return c.keepers[shard].ReadFile(segment)
}

func (c *testCluster) ReadNames(_ context.Context, shard uint16) ([]byte, error) {
	snapshot := c.shards[shard].Snapshot()
	defer snapshot.Release()
	return snapshot.EncodeNames(), nil
}

func (c *testCluster) ReadSpill(_ context.Context, _ uint16, name string) ([]byte, error) {
	return c.spills[name], nil
}

func (c *testCluster) ReadOpenItems(_ context.Context, shard uint16) ([]byte, error) {
	return history.EncodeFile(c.keepers[shard].ListOpenItems()), nil
}

func (c *testCluster) ReadRecentItems(_ context.Context, shard uint16, after ledger.Position) ([]byte, error) {
	return c.keepers[shard].ReadItemsAfter(after)
}

// updateArchive opens the archive as a new process would.
func (c *testCluster) updateArchive(directory string, update func(*Writer)) {
	c.t.Helper()
	writer, err := OpenWriter(directory, testClusterID, testShardCount)
	testutil.RequireNoError(c.t, err)
	defer func() { testutil.RequireNoError(c.t, writer.Close()) }()
	writer.Logger = slog.New(slog.DiscardHandler)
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
	c.startRestored(restored)
	return restored
}

func (c *testCluster) startRestored(restored *Restored) {
	c.resetShards()
	c.dropRecords()
	for id, spillSet := range c.keepers {
		var buffer bytes.Buffer
		snapshot := restored.Shards[id].Snapshot()
		testutil.Must(snapshot.WriteTo(&buffer))
		snapshot.Release()
		testutil.RequireNoError(c.t, spillSet.Restore(&buffer))
		testutil.RequireNoError(c.t, restored.Stores[id].CopyTo(spillSet.Store, spillSet.GetCatalog()))
	}
}

func (c *testCluster) getBalance(account payword.AccountID) protocol.Balance {
	return c.shards[account.Shard(testShardCount)].Balance(account)
}
