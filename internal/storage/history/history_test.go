package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
)

var firstDay = time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)

func newTestRecorder(t testing.TB) *DurableRecorder {
	durableRecorder := NewDurableRecorder(0, 1)
	durableRecorder.Store.Directory = t.TempDir()
	return durableRecorder
}

func deriveAccount(number int) payword.AccountID {
	return payword.DeriveAccountID(nil, fmt.Sprint(number))
}

// buildDeposits returns an entry of day with a deposit of 100 to each of the first count accounts.
func buildDeposits(day, count int) []byte {
	batch := ledger.NewBatch(1)
	for number := range count {
		batch.Append(&op.Deposit{Account: deriveAccount(number), Reference: op.HashReference(fmt.Sprint(day, number)), Amount: 100, Class: payword.Cash})
	}
	return batch.Finish(firstDay.AddDate(0, 0, day), ledger.DefaultTariff())
}

func applyDays(t testing.TB, durableRecorder *DurableRecorder, days ...int) {
	for _, day := range days {
		testutil.RequireNoError(t, durableRecorder.Apply(buildDeposits(day, 300), nil))
	}
}

func encodeSnapshot(durableRecorder *DurableRecorder) *bytes.Buffer {
	snapshot, buffer := durableRecorder.Snapshot(), new(bytes.Buffer)
	defer snapshot.Release()
	testutil.Must(snapshot.WriteTo(buffer))
	return buffer
}

func readStatement(durableRecorder *DurableRecorder) *Statement {
	return durableRecorder.ReadAccount(deriveAccount(7)).BuildStatement(firstDay.AddDate(0, 0, 5), wire.DefaultDayCount)
}

func TestRebuiltReplicaFetchesTheHistory(t *testing.T) {
	original, rebuilt := newTestRecorder(t), newTestRecorder(t)
	applyDays(t, original, 0, 1, 2)
	testutil.RequireNoError(t, rebuilt.Restore(encodeSnapshot(original)))
	applyDays(t, original, 3)
	applyDays(t, rebuilt, 3)

	incomplete := readStatement(rebuilt)
	if len(incomplete.Gaps) != 2 || incomplete.Gaps[0].Cause != CauseUnreadable || incomplete.Days[0].Unitemized != 200 {
		t.Errorf("statement before the repair is %+v, expected two unreadable days with a change of 200", incomplete)
	}
	err := rebuilt.Repair(t.Context(), func(context.Context, Segment) ([]byte, error) { return []byte("other"), nil })
	if missing := testutil.Must(rebuilt.ListMissing()); err == nil || len(missing) != 2 {
		t.Errorf("Repair with a wrong file returned %v and left %d files missing, expected an error and 2", err, len(missing))
	}
	fetchFile := func(_ context.Context, segment Segment) ([]byte, error) { return original.ReadFile(segment) }
	testutil.RequireNoError(t, rebuilt.Repair(t.Context(), fetchFile))
	expected := readStatement(original)
	if statement := readStatement(rebuilt); !reflect.DeepEqual(statement, expected) || len(expected.Movements) != 4 {
		t.Fatalf("statement is %+v, expected %+v with 4 movements", statement, expected)
	}

	closed := rebuilt.GetCatalog().Closed
	testutil.RequireNoError(t, os.Truncate(rebuilt.Store.GetPath(closed[0]), 1000))
	for range closed {
		rebuilt.VerifyNextFile()
	}
	testutil.RequireNoError(t, rebuilt.Repair(t.Context(), fetchFile))
	testutil.Must(rebuilt.Store.Read(closed[0]))
}

func TestSnapshotsAreExchangeableWithALedgerWithoutHistory(t *testing.T) {
	durableRecorder, plain := newTestRecorder(t), ledger.NewShard(0, 1)
	applyDays(t, durableRecorder, 0, 1)
	testutil.RequireNoError(t, plain.Restore(encodeSnapshot(durableRecorder)))
	var buffer bytes.Buffer
	snapshot := plain.Snapshot()
	defer snapshot.Release()
	testutil.Must(snapshot.WriteTo(&buffer))
	testutil.RequireNoError(t, durableRecorder.Restore(&buffer))
	applyDays(t, durableRecorder, 2)
	statement := readStatement(durableRecorder)
	if statement.OpeningTotal != 200 || len(statement.Days) != 1 || len(statement.Gaps) != 1 || statement.Gaps[0].Cause != CauseNotKept {
		t.Errorf("statement is %+v, expected one day after a gap that ends at 200", statement)
	}
}

func TestRetentionCountsDays(t *testing.T) {
	durableRecorder := newTestRecorder(t)
	applyDays(t, durableRecorder, 0, 300, 1)
	testutil.RequireNoError(t, durableRecorder.ApplyErasures())
	testutil.RequireEqual(t, "files after a clock error", len(durableRecorder.Store.ListSegments()), 2)
	for day := range RetainedDayCount + 5 {
		testutil.RequireNoError(t, durableRecorder.Apply(buildDeposits(2+day, 1), nil))
	}
	testutil.RequireNoError(t, durableRecorder.ApplyErasures())
	testutil.RequireEqual(t, "files after the retention", len(durableRecorder.Store.ListSegments()), RetainedDayCount)
}

func TestImportDoesNotGrowTheOpenSegment(t *testing.T) {
	durableRecorder := newTestRecorder(t)
	testutil.RequireNoError(t, durableRecorder.Apply(buildDeposits(0, minSegmentItemCount), nil))
	testutil.RequireEqual(t, "open items", durableRecorder.CountOpenItems(), 0)
	testutil.RequireEqual(t, "deposited", readStatement(durableRecorder).Days[0].Deposited, 100)
}

func TestChainTotalsEqualTheSumsOfEvents(t *testing.T) {
	l := newPaymentLoad(t, 3, 2000)
	expected, expectedPayments := map[payword.AccountID]map[string]ChainTotals{}, DayPayments{}
	for _, p := range l.payers {
		expected[p.account] = map[string]ChainTotals{formatDate(firstDay.UnixMilli()): {}}
	}
	for _, shard := range l.shards {
		shard.leader.SetObserver(func(event *ledger.Event) {
			totals := expected[event.Account][formatDate(event.TimeMillis)]
			if event.Kind == ledger.EventSettled {
				totals.add(ChainTotals{Paid: event.Amount, Refunded: event.Refund})
			}
			if event.Kind == ledger.EventEarned {
				totals.add(ChainTotals{Earned: event.Amount, Fees: event.Fee})
				expectedPayments.TokenCount += (event.Amount + event.Fee) / int64(ledger.DefaultTariff().Price)
				expectedPayments.Earned += event.Amount
				expectedPayments.Fees += event.Fee
			}
			if totals != (ChainTotals{}) {
				expected[event.Account][formatDate(event.TimeMillis)] = totals
			}
		})
	}
	for round := range 12 {
		l.now = firstDay.AddDate(0, 0, round/4)
		l.runRound(1000)
		follower := l.shards[round%len(l.shards)].follower
		testutil.RequireNoError(t, follower.Restore(encodeSnapshot(follower)))
	}
	for account, expectedDays := range expected {
		days := map[string]ChainTotals{}
		for _, day := range l.findShard(account).follower.ReadAccount(account).BuildStatement(l.now, wire.DefaultDayCount).Days {
			testutil.RequireEqual(t, "unitemized change", day.Unitemized, 0)
			days[day.Date] = day.ChainTotals
		}
		if !reflect.DeepEqual(days, expectedDays) {
			t.Fatalf("account %v has the totals %+v, expected %+v", account, days, expectedDays)
		}
	}
	var payments DayPayments
	for _, shard := range l.shards {
		for _, day := range shard.follower.ReadUsage(0, math.MaxInt64).Payments {
			payments = DayPayments{TokenCount: payments.TokenCount + day.TokenCount, Earned: payments.Earned + day.Earned, Fees: payments.Fees + day.Fees}
		}
	}
	if payments != expectedPayments || payments.TokenCount == 0 {
		t.Errorf("payments are %+v, expected %+v with a positive token count", payments, expectedPayments)
	}
}

func TestEveryBitOfAFileIsVerified(t *testing.T) {
	data := EncodeFile(Segment{EndMillis: 1}, []Record{{Account: deriveAccount(1), ClosingTotal: -5, Items: []Item{{Kind: "deposited", Note: []byte("text")}}}})
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, _, flipErr := DecodeFile(damaged)
		if _, _, truncationErr := DecodeFile(data[:bit/8]); flipErr == nil || truncationErr == nil {
			t.Fatalf("damage at bit %d gave %v", bit, errors.Join(flipErr, truncationErr))
		}
	}
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(EncodeFile(Segment{}, []Record{{Items: []Item{{}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if segment, records, err := DecodeFile(data); err == nil {
			if _, again, err := DecodeFile(EncodeFile(segment, records)); err != nil || len(again) != len(records) {
				t.Fatalf("%d records became %d: %v", len(records), len(again), err)
			}
		}
	})
}
