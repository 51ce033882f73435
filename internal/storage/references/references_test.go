package references

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const accountCount = 5000

// testReplica is one shard on one broker.
type testReplica struct {
	*SpillSet
	t     *testing.T
	state *ledger.Shard
}

func newTestReplica(t *testing.T) *testReplica {
	r := &testReplica{t: t, state: ledger.NewShard(0, 1)}
	r.SpillSet = NewSpillSet(0, r.state)
	r.Store.Directory, r.Index = t.TempDir(), NewIndex(t.TempDir(), slog.New(slog.DiscardHandler))
	t.Cleanup(func() { testutil.RequireNoError(t, r.Index.Close()) })
	r.state.SetObservers(func(event *ledger.Event) {
		if event.Kind == ledger.EventSpilled {
			r.AddFile(int(event.Amount), event.Note)
		}
	}, nil)
	return r
}

func buildDeposit(number int) *op.Deposit {
	var account payword.AccountID
	binary.LittleEndian.PutUint32(account[4:], uint32(number%accountCount))
	return &op.Deposit{Account: account, Reference: op.HashReference(string(binary.AppendUvarint(nil, uint64(number)))), Amount: 10, Class: payword.Cash, Disputable: true}
}

func (r *testReplica) buildRequests(operations ...op.Operation) (requests []op.Request) {
	var lookups []*op.SpillLookup
	for _, operation := range operations {
		key, _ := op.FindReferenceKey(operation)
		lookups = append(lookups, &op.SpillLookup{Key: key})
		requests = append(requests, op.Request{Operation: operation, SpillLookup: lookups[len(lookups)-1]})
	}
	testutil.RequireNoError(r.t, r.LookUp(lookups))
	return requests
}

func (r *testReplica) applyRequests(requests []op.Request) (outcomes []ledger.Result) {
	batch, results := ledger.NewBatch(1), new(ledger.Results)
	var indexes []int
	for index := range requests {
		batch.AppendRequest(&requests[index])
		indexes = append(indexes, batch.Len()-1)
	}
	testutil.RequireNoError(r.t, r.state.Apply(batch.Finish(time.UnixMilli(1e12), ledger.DefaultTariff()), results))
	for _, index := range indexes {
		outcomes = append(outcomes, results.Operations[index])
	}
	return outcomes
}

func (r *testReplica) applyOperation(operation op.Operation) ledger.Result {
	return r.applyRequests(r.buildRequests(operation))[0]
}

// importDeposits claims and deposits the references from first up to end, and returns how many were new.
func (r *testReplica) importDeposits(first, end int) (newCount int) {
	r.t.Helper()
	for ; first < end; first += accountCount {
		var operations []op.Operation
		for number := first; number < min(first+accountCount, end); number++ {
			deposit := buildDeposit(number)
			operations = append(operations, &op.ClaimReference{Account: deposit.Account, Reference: deposit.Reference}, deposit)
		}
		for index, result := range r.applyRequests(r.buildRequests(operations...)) {
			if testutil.RequireEqual(r.t, "code", result.Code, protocol.CodeOK); index%2 == 1 && !result.Duplicate {
				newCount++
			}
		}
	}
	return newCount
}

func (r *testReplica) upgrade() { r.applyOperation(&op.Upgrade{Version: op.Version2}) }

func (r *testReplica) encodeSnapshot() *bytes.Buffer {
	snapshot, buffer := r.state.Snapshot(), new(bytes.Buffer)
	defer snapshot.Release()
	testutil.Must(snapshot.WriteTo(buffer))
	return buffer
}

// newSpilledReplica has evicted its first references, which it took before its upgrade.
func newSpilledReplica(t *testing.T) (r *testReplica, count int) {
	r, count = newTestReplica(t), 120_000
	r.importDeposits(0, 70_000)
	testutil.RequireEqual(t, "spills before the upgrade", len(r.state.ListSpills()), 0)
	r.upgrade()
	r.importDeposits(70_000, count)
	return r, count
}

func TestSpilledReferencesStillDeduplicate(t *testing.T) {
	t.Parallel()
	r, count := newSpilledReplica(t)
	if size, limit := r.encodeSnapshot().Len(), 200*accountCount+3*40*ledger.SpillRowCount; size > limit {
		t.Errorf("the state has %d bytes, expected at most %d", size, limit)
	}
	testutil.RequireEqual(t, "new deposits in a repeated import", r.importDeposits(0, count), 0)

	old := buildDeposit(1)
	changed, foreign := *old, buildDeposit(2).Account
	changed.Amount++
	testutil.RequireEqual(t, "code of another amount", r.applyOperation(&changed).Code, protocol.CodeConflict)
	testutil.RequireEqual(t, "code of another account's claim", r.applyOperation(&op.ClaimReference{Account: foreign, Reference: old.Reference}).Code, protocol.CodeConflict)
	testutil.RequireEqual(t, "code without a lookup", r.applyRequests([]op.Request{{Operation: old}})[0].Code, protocol.CodeUnavailable)

	// The stale request has recalled the deposit from before its chargeback.
	chargeback := &op.ChargeBack{Account: old.Account, Reference: old.Reference}
	stale, staleNew := r.buildRequests(chargeback), r.buildRequests(buildDeposit(count))
	testutil.RequireEqual(t, "Duplicate of the first chargeback", r.applyOperation(chargeback).Duplicate, false)
	for range 8 {
		if result := r.applyRequests(stale)[0]; !result.Duplicate && result.Code != protocol.CodeUnavailable {
			t.Fatalf("a stale chargeback has the result %+v", result)
		}
		r.importDeposits(count, count+accountCount)
		count += accountCount
	}
	testutil.RequireEqual(t, "code of a stale lookup", r.applyRequests(staleNew)[0].Code, protocol.CodeUnavailable)
	testutil.RequireEqual(t, "Duplicate of a later chargeback", r.applyOperation(chargeback).Duplicate, true)
	totals := r.state.Status().Totals
	testutil.RequireEqual(t, "deposits less chargebacks", totals.Deposited.Cash-totals.ChargedBack.Cash, int64(10*(count-1)))
}

func TestReplicaRecoversItsSpillsAndIndex(t *testing.T) {
	t.Parallel()
	original, count := newSpilledReplica(t)
	// This leaves two versions of one row in the spills, and none in memory.
	chargeback := &op.ChargeBack{Account: buildDeposit(1).Account, Reference: buildDeposit(1).Reference}
	original.applyOperation(chargeback)
	original.importDeposits(count, count+40_000)
	testutil.RequireNoError(t, original.Flush())
	fetchFile := func(_ context.Context, index int, _ uint64) ([]byte, error) {
		return original.Store.Read(original.state.ListSpills(), index)
	}
	r := newTestReplica(t)
	testutil.RequireNoError(t, r.state.Restore(original.encodeSnapshot()))
	if err := r.LookUp([]*op.SpillLookup{{}}); err == nil {
		t.Error("LookUp succeeded without the spills")
	}
	testutil.RequireNoError(t, r.Repair(t.Context(), fetchFile))
	testutil.RequireEqual(t, "Duplicate of a chargeback after a rebuild", r.applyOperation(chargeback).Duplicate, true)
	testutil.RequireEqual(t, "new deposits after a rebuild", r.importDeposits(0, count/8), 0)

	// Damage to any file may fail a lookup, but must not change its answer.
	random := rand.New(rand.NewPCG(1, 0))
	testutil.RequireNoError(t, r.Index.Close())
	for _, pattern := range []string{filepath.Join(r.Index.directory, "*.sst"), filepath.Join(r.Store.Directory, "*")} {
		for _, path := range testutil.Must(filepath.Glob(pattern)) {
			data := testutil.Must(os.ReadFile(path))
			data[random.IntN(len(data)/2)] ^= 1
			testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	lookups := make([]*op.SpillLookup, count/4)
	for number := range lookups {
		lookups[number] = &op.SpillLookup{Key: op.ReferenceKey{Table: op.TableDeposits, Reference: buildDeposit(number).Reference}}
	}
	failureCount := 0
	for ; r.LookUp(lookups) != nil && failureCount < 100; failureCount++ {
		testutil.RequireNoError(t, r.Repair(t.Context(), fetchFile))
	}
	if failureCount == 0 {
		t.Error("no lookup met the damage")
	}
	testutil.RequireEqual(t, "new deposits after damage", r.importDeposits(0, count/8), 0)
}

func TestIndexForgetsSpillsThatAnOverrideLost(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	r.upgrade()
	r.importDeposits(0, 40_000)
	survivor := r.encodeSnapshot()
	r.importDeposits(40_000, 65_000)
	testutil.RequireNoError(t, r.state.Restore(survivor))
	if err := r.LookUp([]*op.SpillLookup{{}}); err == nil {
		t.Error("LookUp succeeded with an index that is ahead")
	}
	testutil.RequireNoError(t, r.DiscardLostSpills())
	testutil.RequireEqual(t, "new deposits", r.importDeposits(0, 65_000), 25_000)
}

// A filter that wrongly excluded a reference would let its deposit be credited again.
func TestDamagedFilterHidesNoReference(t *testing.T) {
	t.Parallel()
	r, count := newSpilledReplica(t)
	// These references are in the spills, and as many others were never deposited.
	const spilledCount = 10_000
	var lookups []*op.SpillLookup
	for number := range spilledCount {
		for _, deposit := range []*op.Deposit{buildDeposit(number), buildDeposit(count + number)} {
			lookups = append(lookups, &op.SpillLookup{Key: op.ReferenceKey{Table: op.TableDeposits, Reference: deposit.Reference}})
		}
	}
	verifyLookups := func() {
		t.Helper()
		for index, lookup := range lookups {
			testutil.RequireEqual(t, "presence of the row", len(lookup.Row) > 0, index%2 == 0)
		}
	}
	testutil.RequireNoError(t, r.LookUp(lookups))
	verifyLookups()

	testutil.RequireNoError(t, r.Index.Close())
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(r.Index.directory, "*.sst"))) {
		data := testutil.Must(os.ReadFile(path))
		reader := testutil.Must(sstable.NewMemReader(data, sstable.ReaderOptions{}))
		filters := testutil.Must(reader.Layout()).Filter
		testutil.RequireNoError(t, reader.Close())
		testutil.RequireEqual(t, "filters in "+path, len(filters), 1)
		clear(data[filters[0].Offset:][:filters[0].Length/2])
		testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
	}
	// The first call fails, unless a compaction has replaced the damaged tables.
	if r.LookUp(lookups) != nil {
		testutil.RequireNoError(t, r.LookUp(lookups))
	}
	verifyLookups()
}

func TestFileThatCannotBeReadIsFetchedAgain(t *testing.T) {
	t.Parallel()
	r, _ := newSpilledReplica(t)
	testutil.RequireNoError(t, r.Flush())
	spills := r.state.ListSpills()
	path, file := r.Store.getPath(spills, 0), testutil.Must(r.Store.Read(spills, 0))
	// A link to a directory exists, and fails each read.
	testutil.RequireNoError(t, errors.Join(os.Remove(path), os.Symlink(t.TempDir(), path)))
	for range spills {
		r.VerifyNextFile()
	}
	_, missing, err := r.ListMissing()
	if err != nil || len(missing) != 1 {
		t.Fatalf("ListMissing = (%v, %v), expected one spill", missing, err)
	}
	testutil.RequireNoError(t, r.Repair(t.Context(), func(context.Context, int, uint64) ([]byte, error) { return file, nil }))
	testutil.Must(r.Store.Read(spills, 0))
	_, missing, _ = r.ListMissing()
	testutil.RequireEqual(t, "count of missing spills", len(missing), 0)
}
