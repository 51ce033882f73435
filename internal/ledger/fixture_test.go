package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// fixture is a cluster of shards with one replica each, and no network.
type fixture struct {
	t              testing.TB
	shards         []*Shard
	now            time.Time
	tariff         Tariff
	referenceCount int
	// onEntry, if set, receives each entry after it is applied.
	onEntry func(shard uint16, entry []byte)
	// results is that of the last entry.
	results []Result
}

func newFixture(t testing.TB, shardCount uint16) *fixture {
	f := &fixture{t: t, now: time.Unix(1_800_000_000, 0), tariff: DefaultTariff()}
	for id := range shardCount {
		f.shards = append(f.shards, NewShard(id, shardCount))
	}
	return f
}

// makeAccountID returns an ID whose shard is number modulo the shard count.
func makeAccountID(number int) payword.AccountID {
	id := payword.AccountID(op.HashReference(fmt.Sprint("account ", number)))
	binary.LittleEndian.PutUint32(id[:], uint32(number))
	return id
}

func (f *fixture) shardCount() uint16 { return uint16(len(f.shards)) }

func (f *fixture) findShard(account payword.AccountID) uint16 { return account.Shard(f.shardCount()) }

// applyBatch applies the operations that build appends, and returns the last result.
func (f *fixture) applyBatch(shard uint16, build func(*Batch)) Result {
	f.t.Helper()
	batch := NewBatch(f.shardCount())
	build(batch)
	var results Results
	entry := batch.Finish(f.now, f.tariff)
	if err := f.shards[shard].Apply(entry, &results); err != nil || len(results.Operations) != batch.Len() {
		f.t.Fatalf("Apply returned %d results and error %v, expected %d results", len(results.Operations), err, batch.Len())
	}
	if f.results = results.Operations; f.onEntry != nil {
		f.onEntry(shard, entry)
	}
	return results.Operations[batch.Len()-1]
}

func (f *fixture) setPolicy(edit func(*Policy)) {
	policy := DefaultPolicy()
	edit(&policy)
	for shard := range f.shardCount() {
		expectEqual(f.t, "SetPolicy code", f.applyBatch(shard, func(b *Batch) { b.SetPolicy(policy) }).Code, protocol.CodeOK)
	}
}

func (f *fixture) applyDeposit(deposit op.Deposit) Result {
	return f.applyBatch(f.findShard(deposit.Account), func(b *Batch) { b.Append(&deposit) })
}

func (f *fixture) makeReference() Reference {
	f.referenceCount++
	return op.HashReference(fmt.Sprint("reference ", f.referenceCount))
}

func (f *fixture) fundAccount(account payword.AccountID, class payword.Class, amount int64) {
	f.t.Helper()
	result := f.applyDeposit(op.Deposit{Account: account, Reference: f.makeReference(), Amount: amount, Class: class})
	expectEqual(f.t, "Deposit code", result.Code, protocol.CodeOK)
}

func (f *fixture) getBalance(account payword.AccountID) protocol.Balance {
	return f.shards[f.findShard(account)].Balance(account)
}

// device is one session of an account.
type device struct {
	*fixture
	account  payword.AccountID
	session  payword.SessionID
	sequence uint32
}

func (f *fixture) startDevice(account payword.AccountID) *device {
	result := f.applyBatch(f.findShard(account), func(b *Batch) { b.Append(&op.StartSession{Account: account}) })
	return &device{fixture: f, account: account, session: result.Session}
}

func (d *device) buildOpen(payee payword.AccountID, lengths ...uint16) *protocol.Open {
	d.sequence++
	request := &protocol.Open{Session: d.session, Sequence: d.sequence, UseCash: true}
	for _, length := range lengths {
		request.Chains = append(request.Chains, protocol.ChainRequest{Payee: payword.Handle{Account: payee}, Length: length})
	}
	return request
}

func (d *device) applyOpen(request *protocol.Open) Result {
	return d.applyBatch(d.findShard(d.account), func(b *Batch) { b.Open(d.account, request) })
}

func buildTerms(payer, payee payword.AccountID, tariff Tariff, grant Grant) payword.Terms {
	return payword.Terms{
		Chain: grant.Chain, Length: grant.Length, Class: grant.Class, Price: tariff.Price, Fee: tariff.Fee,
		Payer: payer, Payee: payword.Handle{Account: payee},
	}
}

// openChain opens one chain, which must be granted.
func (d *device) openChain(payee payword.AccountID, length uint16) payword.Terms {
	d.t.Helper()
	result := d.applyOpen(d.buildOpen(payee, length))
	if result.Code != protocol.CodeOK || result.Grants[0].Code != protocol.CodeOK {
		d.t.Fatalf("Open returned %+v, expected a grant", result)
	}
	return buildTerms(d.account, payee, result.Tariff, result.Grants[0])
}

func (d *device) spendCash(purpose protocol.Purpose, amount int64) Result {
	d.sequence++
	request := &protocol.Spend{Session: d.session, Sequence: d.sequence, Purpose: purpose, Amount: amount}
	return d.applyBatch(d.findShard(d.account), func(b *Batch) { b.Append(NewSpend(d.account, request)) })
}

// redeemChain is applyRedemption with only the code and the token count of the result.
func (f *fixture) redeemChain(terms payword.Terms, index uint16, final bool) Credit {
	credit := f.applyRedemption(terms, index, final)
	return Credit{Code: credit.Code, TokenCount: credit.TokenCount}
}

func (f *fixture) nameSession() payword.SessionID { return payword.NewClientSessionAt(f.now) }

func (f *fixture) applyRedemption(terms payword.Terms, index uint16, final bool) Credit {
	redemptions := []payword.Redemption{{Terms: terms, Index: index, Final: final}}
	return f.applyBatch(terms.Chain.PayeeShard, func(b *Batch) { b.Redeem(terms.Payee.Account, redemptions) }).Credits[0]
}

// drainOutboxes delivers and acknowledges settlement until none is left.
func (f *fixture) drainOutboxes() {
	for progress := true; progress; {
		progress = false
		for source := range f.shardCount() {
			for destination := range f.shardCount() {
				if message, itemCount := f.shards[source].AppendSettlement(nil, destination, Cursor{}); itemCount > 0 {
					cursor := f.applyBatch(destination, func(b *Batch) { b.Append(&op.Deliver{Message: message}) }).Cursor
					f.applyBatch(source, func(b *Batch) { b.Append(cursor.BuildAcknowledge(destination)) })
					progress = true
				}
			}
		}
	}
}

// serveFor ticks every shard once a second, with prompt settlement.
func (f *fixture) serveFor(duration time.Duration) {
	for range duration / time.Second {
		for shard := range f.shardCount() {
			f.applyBatch(shard, func(b *Batch) { b.Append(&op.Tick{Elapsed: time.Second}) })
		}
		f.drainOutboxes()
	}
}

func (f *fixture) collectReports() []Report {
	var reports []Report
	for _, shard := range f.shards {
		snapshot := shard.Snapshot()
		reports = append(reports, snapshot.Report())
		snapshot.Release()
	}
	return reports
}

func (f *fixture) expectBalanced() AuditResult {
	f.t.Helper()
	reports := f.collectReports()
	result := Audit(reports, reports)
	if !result.Balanced {
		f.t.Fatalf("Audit found violations %q", result.Violations)
	}
	return result
}

func encodeSnapshot(t testing.TB, snapshot *Snapshot) []byte {
	t.Helper()
	defer snapshot.Release()
	var buffer bytes.Buffer
	if size, err := snapshot.WriteTo(&buffer); err != nil || size != int64(buffer.Len()) {
		t.Fatalf("WriteTo = (%d, %v), expected (%d, nil)", size, err, buffer.Len())
	}
	return buffer.Bytes()
}

func restoreShard(t testing.TB, shard *Shard, data []byte) {
	t.Helper()
	if err := shard.Restore(bytes.NewReader(data)); err != nil {
		t.Fatalf("Restore: %v", err)
	}
}

func hashShard(shard *Shard) uint64 {
	snapshot := shard.Snapshot()
	defer snapshot.Release()
	return snapshot.Hash()
}

func useShortWindows(policy *Policy) {
	policy.SpendWindow, policy.RedemptionWindow, policy.EpochDuration = 10*time.Second, 20*time.Second, 5*time.Second
}

func expectEqual[Value comparable](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %+v, expected %+v", name, actual, expected)
	}
}
