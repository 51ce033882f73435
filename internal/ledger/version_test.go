package ledger

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// replayStoredLog applies a log with every operation of version, and checks the hash after each
// entry. Commits c3204ff, 4105654, a4d8425 and a9407ab8 wrote the logs and the hashes of versions 1 to 4.
func replayStoredLog(t *testing.T, version uint16) *fixture {
	var records []struct {
		Shard uint16
		Entry []byte
		Hash  uint64 `json:",string"`
	}
	file := testutil.Must(gzip.NewReader(bytes.NewReader(testutil.Must(os.ReadFile(fmt.Sprintf("testdata/version-%d-log.json.gz", version))))))
	testutil.RequireNoError(t, json.NewDecoder(file).Decode(&records))
	f := newFixture(t, 2)
	isInLog := map[*op.Definition]bool{}
	for index, record := range records {
		var decoded decodedEntry
		testutil.RequireNoError(t, decoded.decode(record.Entry))
		for _, operation := range decoded.operations {
			isInLog[operation.Definition()] = true
		}
		testutil.RequireNoError(t, f.shards[record.Shard].Apply(record.Entry, nil))
		expectEqual(t, fmt.Sprint("hash after entry ", index), hashShard(f.shards[record.Shard]), record.Hash)
	}
	for definition := range op.ListDefinitions() {
		if !isInLog[definition] && !definition.IsRead && definition.MinVersion <= version && definition.Name != "upgrade" {
			t.Errorf("the log of version %d lacks operation %s", version, definition.Name)
		}
	}
	return f
}

func (f *fixture) upgradeShards() {
	for shard := range f.shardCount() {
		f.applyBatch(shard, func(b *Batch) { b.Append(&op.Upgrade{Version: op.LatestVersion}) })
	}
}

func TestStoredLogsReplayToTheSameStateAndUpgrade(t *testing.T) {
	t.Parallel()
	for version := op.Version1; version < op.LatestVersion; version++ {
		f := replayStoredLog(t, version)
		before := f.expectBalanced()
		f.upgradeShards()
		for _, shard := range f.shards {
			restoreShard(t, shard, encodeSnapshot(t, shard.Snapshot()))
			expectEqual(t, "version", shard.Version(), op.LatestVersion)
		}
		expectEqual(t, "available credit after the upgrade", f.expectBalanced().Available, before.Available)
	}
}

func TestEveryOperationHasAHandlerAndWaitsForItsVersion(t *testing.T) {
	for definition := range op.ListDefinitions() {
		if handlers[definition.Kind] == nil || definition.New().Definition() != definition {
			t.Errorf("operation %s has no handler, or returns another definition", definition.Name)
		} else if definition.MinVersion > op.Version1 {
			result := newFixture(t, 1).applyBatch(0, func(b *Batch) { b.Append(definition.New()) })
			if definition.IsRead {
				result = NewShard(0, 1).Read(definition.New())
			}
			expectEqual(t, "code of "+definition.Name+" before the upgrade", result.Code, protocol.CodeUnavailable)
		}
	}
}

func TestClientNamedSessionStartsWithItsFirstOpen(t *testing.T) {
	f := newFixture(t, 1)
	f.fundAccount(payer, payword.Cash, 1e9)
	d := &device{fixture: f, account: payer, session: f.nameSession()}
	first := d.buildOpen(payee, 5)
	expectEqual(t, "code before the upgrade", d.applyOpen(first).Code, protocol.CodeUnknownSession)
	f.upgradeShards()
	grant := d.applyOpen(first).Grants[0]
	restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
	expectEqual(t, "grant of a retry", d.applyOpen(first).Grants[0], grant)
	d.openChain(payee, 5)
	expectEqual(t, "code of a delayed copy", d.applyOpen(first).Code, protocol.CodeStaleSequence)
	expectEqual(t, "escrow", f.getBalance(payer).Escrow, 1000)

	other := &device{fixture: f, account: payee, session: d.session, sequence: 5}
	expectEqual(t, "code of a later sequence in an unknown session", other.applyOpen(other.buildOpen(payer, 1)).Code, protocol.CodeUnknownSession)
	for range MaxSessionsPerAccount * 2 {
		f.startDevice(payer)
	}
	expectEqual(t, "code in a replaced session", d.applyOpen(d.buildOpen(payee, 1)).Code, protocol.CodeUnknownSession)
}

func TestDelayedOpenDoesNotRestartAReplacedSession(t *testing.T) {
	f := newFixture(t, 1)
	f.upgradeShards()
	f.fundAccount(payer, payword.Cash, 1e9)
	d := &device{fixture: f, account: payer, session: f.nameSession()}
	first := d.buildOpen(payee, 5)
	d.applyOpen(first)
	f.serveFor(time.Second)
	for range MaxSessionsPerAccount {
		f.startDevice(payer)
	}
	expectEqual(t, "code of a delayed copy", d.applyOpen(first).Code, protocol.CodeUnknownSession)
	expectEqual(t, "escrow", f.getBalance(payer).Escrow, 500)

	f.serveFor(DefaultPolicy().SessionTimeout + time.Second)
	later := &device{fixture: f, account: payer, session: f.nameSession()}
	expectEqual(t, "code once the account's sessions have expired", later.applyOpen(later.buildOpen(payee, 5)).Code, protocol.CodeOK)
}

func TestDelayedCopiesInAClientNamedSessionNeverSpendTwice(t *testing.T) {
	f := newFixture(t, 1)
	f.upgradeShards()
	f.fundAccount(payer, payword.Cash, 1e9)
	session := f.nameSession()
	for range 2 {
		d := &device{fixture: f, account: payer, session: session}
		d.applyOpen(d.buildOpen(payee, 5))
		expectEqual(t, "code of a spend", d.spendCash(protocol.PurposeQuality, 1000).Code, protocol.CodeUnknownSession)
		// Another account reuses the row of the expired session.
		f.serveFor(DefaultPolicy().SessionTimeout + time.Second)
		f.startDevice(payee)
	}
	balance := f.getBalance(payer)
	expectEqual(t, "cash and escrow", balance.Cash+balance.Escrow, 1e9)
}

func TestUpgradeThroughVersion2EqualsADirectUpgrade(t *testing.T) {
	direct, stepwise := replayStoredLog(t, op.Version1), replayStoredLog(t, op.Version1)
	for _, f := range []*fixture{direct, stepwise} {
		f.fundAccount(makeAccountID(50), payword.Promo, 1e6)
		f.startDevice(makeAccountID(50)).openChain(payee, 10)
	}
	for shard := range stepwise.shardCount() {
		stepwise.applyBatch(shard, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version2}) })
	}
	direct.upgradeShards()
	stepwise.upgradeShards()
	stepwise.expectBalanced()
	for index, shard := range stepwise.shards {
		expectEqual(t, "row count of funds", shard.funds.rowCount, direct.shards[index].funds.rowCount)
	}
}

func TestBillPurchaseWithoutAPeriodIsRefusedUnlessItIsARetry(t *testing.T) {
	f := newFixture(t, 1)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	f.fundAccount(payer, payword.Cash, 1000)
	f.applyOperation(&op.SetBillAmount{Account: payer, Amount: 1000})
	purchase := protocol.Purchase{Session: f.startDevice(payer).session, Sequence: 1, Purpose: protocol.PurposeBill, Amount: 300}
	expectEqual(t, "code at version 3", f.applyOperation(NewPurchase(payer, &purchase)).Code, protocol.CodeOK)
	f.upgradeShards()
	expectEqual(t, "code of a retry", f.applyOperation(NewPurchase(payer, &purchase)).Code, protocol.CodeOK)
	purchase.Sequence, purchase.BillSpent = 2, 300
	expectEqual(t, "code of a new purchase", f.applyOperation(NewPurchase(payer, &purchase)).Code, protocol.CodeInvalidArgument)
	expectEqual(t, "cash", f.getBalance(payer).Cash, 700)
}
