package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

func TestMissingHistoryFailsUnlessItPrecedesSince(t *testing.T) {
	until := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	event := &archive.Event{HistoryGaps: []history.Gap{{Cause: history.CauseNotKept, Until: until}}}
	for since, expectsError := range map[time.Time]bool{{}: true, until.Add(-time.Second): true, until: false} {
		if err := checkHistoryGaps(event, since); (err != nil) != expectsError {
			t.Errorf("since %v yields the error %v, expected an error: %t", since, err, expectsError)
		}
	}
	if event.MaxEarlierMillis = until.UnixMilli(); checkHistoryGaps(event, until) == nil {
		t.Error("a gap that was archived after since yields no error")
	}
}

func TestRowOfAFileExplainsOneDeposit(t *testing.T) {
	r := New([]byte("key"))
	r.AddDeposit(admin.Deposit{Account: "alice", Amount: 5, Class: payword.Cash, Reference: "invoice"})
	event := &archive.Event{Shard: 1, EntryCount: 7, Event: ledger.Event{Kind: ledger.EventDeposited, Account: r.deriveAccountID("alice"), Amount: 5, Class: payword.Cash, Reference: op.HashReference("invoice")}}
	testutil.RequireEqual(t, "cause of the first event", r.classifyEvent(event), "")
	testutil.RequireEqual(t, "cause of the second event", r.classifyEvent(event), Repeated)
	testutil.RequireEqual(t, "matches that other losses discard", r.discardMatches(0, 0)+r.discardMatches(1, 7), 0)
	testutil.RequireEqual(t, "cause after those losses", r.classifyEvent(event), Repeated)
	testutil.RequireEqual(t, "matches that its own loss discards", r.discardMatches(1, 6), 1)
	testutil.RequireEqual(t, "cause after that loss", r.classifyEvent(event), "")
}

func TestTopUpMustHaveTheLevelOfItsRow(t *testing.T) {
	for event, expected := range map[[2]int64]Cause{{100, 40}: "", {100, 0}: "", {200, 100}: DiffersFromFile, {50, 50}: DiffersFromFile, {0, 40}: "", {0, 101}: DiffersFromFile} {
		r := New([]byte("key"))
		r.AddDeposit(admin.Deposit{Account: "alice", Amount: 100, Class: payword.Allowance, Reference: "march"})
		testutil.RequireEqual(t, fmt.Sprint("cause for the level and amount ", event), r.classifyEvent(&archive.Event{Event: ledger.Event{
			Kind: ledger.EventDeposited, Account: r.deriveAccountID("alice"), Class: payword.Allowance, Reference: op.HashReference("march"), Level: event[0], Amount: event[1],
		}}), expected)
	}
}

func TestInvoiceExplainsOnePaymentOfAtMostItsAmount(t *testing.T) {
	r := New([]byte("key"))
	r.AddInvoice(admin.InvoicePayment{Account: "alice", Amount: 100, Reference: "bill"})
	for _, step := range []struct {
		kind     ledger.EventKind
		subject  string
		amount   int64
		expected Cause
	}{
		{ledger.EventDeposited, "alice", 100, NotInFiles}, {ledger.EventInvoicePaid, "bob", 100, DiffersFromFile},
		{ledger.EventInvoicePaid, "alice", 101, DiffersFromFile}, {ledger.EventInvoicePaid, "alice", 40, ""},
		{ledger.EventInvoicePaid, "alice", 40, Repeated},
	} {
		testutil.RequireEqual(t, fmt.Sprint("cause for ", step), r.classifyEvent(&archive.Event{Event: ledger.Event{
			Kind: step.kind, Account: r.deriveAccountID(step.subject), Class: payword.Cash, Amount: step.amount,
			Reference: op.HashReference("bill"), Operator: "billing",
		}}), step.expected)
	}
}
