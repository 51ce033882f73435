package history

import (
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

func applyFreeze(t *testing.T, durableRecorder *DurableRecorder, day, number int, isFrozen bool, reason string) {
	applyRequest(t, durableRecorder, day, op.Request{
		Operation: &op.SetFrozen{Account: deriveAccount(number), Frozen: isFrozen},
		Operator:  "person", Note: codec.Append(nil, &op.Note{Reason: reason}),
	})
}

func TestLastFreezeIsFoundInAnySegment(t *testing.T) {
	durableRecorder := newTestRecorder(t)
	applyRequest(t, durableRecorder, 0, op.Request{Operation: &op.Upgrade{Version: op.Version4}})
	applyFreeze(t, durableRecorder, 0, 0, true, "before version 5")
	applyRequest(t, durableRecorder, 0, op.Request{Operation: &op.Upgrade{Version: op.Version5}})
	applyFreeze(t, durableRecorder, 0, 1, true, erasedText)
	for day, reason := range []string{"first", "second"} {
		applyFreeze(t, durableRecorder, day, 2, false, "undone")
		applyFreeze(t, durableRecorder, day, 2, true, reason)
		applyFreeze(t, durableRecorder, day, 3, true, reason)
	}
	applyDays(t, durableRecorder, 2)
	applyFreeze(t, durableRecorder, 3, 3, false, "third")
	applyRequest(t, durableRecorder, 3, op.Request{Operation: &op.Erase{Account: deriveAccount(1)}})

	accounts := []payword.AccountID{deriveAccount(0), deriveAccount(1), deriveAccount(2), deriveAccount(3)}
	found, gaps := durableRecorder.FindLastFreezes(accounts)
	testutil.RequireEqual(t, "count of gaps", len(gaps), 0)
	for number, expected := range []string{"  ", "frozen person ", "frozen person second", "unfrozen person third"} {
		last := found[accounts[number]]
		testutil.RequireEqual(t, "last freeze", string(last.Kind)+" "+last.Operator+" "+last.Reason, expected)
	}
	testutil.RequireNoError(t, durableRecorder.ApplyErasures())
	testutil.RequireEqual(t, "count of files with the erased reason", len(findErasedText(durableRecorder)), 0)

	closed := durableRecorder.GetCatalog().Closed
	testutil.RequireNoError(t, os.Remove(durableRecorder.Store.GetPath(closed[len(closed)-2])))
	found, gaps = durableRecorder.FindLastFreezes(accounts)
	testutil.RequireEqual(t, "count of gaps without the file of the second day", len(gaps), 1)
	testutil.RequireEqual(t, "reason without that file", found[accounts[2]].Reason, "")
}

func TestOwnersStatementOmitsFreezes(t *testing.T) {
	durableRecorder := newTestRecorder(t)
	applyRequest(t, durableRecorder, 0, op.Request{Operation: &op.Upgrade{Version: op.Version5}})
	applyFreeze(t, durableRecorder, 0, 7, true, "suspected of fraud")
	applyDays(t, durableRecorder, 0)
	statement := readStatement(durableRecorder)
	testutil.RequireEqual(t, "reason for the staff", statement.Movements[0].Reason, "suspected of fraud")
	statement.RemoveInternalDetails()
	testutil.RequireEqual(t, "count of movements for the owner", len(statement.Movements), 1)
	testutil.RequireEqual(t, "kind of that movement", statement.Movements[0].Kind, ledger.EventDeposited)
}
