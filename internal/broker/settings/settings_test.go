package settings

import (
	"context"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/protocol"
)

func TestTransitionCoversEverySpendWindowThatMayBeInUse(t *testing.T) {
	buildWindows := func(spendWindow time.Duration) admin.Windows {
		return admin.NewWindows(spendWindow, 24*time.Hour, time.Hour)
	}
	stored, start := storedSettings{Settings: admin.Settings{Windows: buildWindows(time.Hour)}}, time.Now()
	stored.changeWindows(buildWindows(2*time.Hour), start)
	stored.changeWindows(buildWindows(30*time.Minute), start.Add(time.Hour))
	shortestSeconds, _ := stored.getSpendWindowRange()
	testutil.RequireEqual(t, "spend window of viewers", convertSeconds(shortestSeconds), 30*time.Minute)
	testutil.RequireEqual(t, "spend window of the ledger", stored.buildPolicy().SpendWindow, 2*time.Hour)
	testutil.RequireEqual(t, "duration of the transition", stored.Transition.EndsAt.Sub(start), (1+2+24)*time.Hour)
}

func TestRecordOfAnotherFormatIsRefused(t *testing.T) {
	var decoded storedSettings
	record := encodeSettings(&storedSettings{Settings: admin.Settings{Price: 7}})
	testutil.RequireNoError(t, decoded.decode(record))
	testutil.RequireEqual(t, "price", decoded.Price, 7)
	if record[0]++; decoded.decode(record) == nil {
		t.Errorf("decode accepted format %d, expected an error", record[0])
	}
}

func TestKeyIsRetiredOnlyAfterItsLongestLivedChain(t *testing.T) {
	stored, start := storedSettings{Settings: admin.Settings{
		KeyID: 1, PublicKeys: []protocol.PublicKey{{ID: 1}, {ID: 2}}, Windows: admin.NewWindows(time.Hour, 24*time.Hour, time.Hour),
	}}, time.Now()
	next := admin.Settings{KeyID: 2, PublicKeys: stored.PublicKeys[1:]}
	isRefusedAfter := func(elapsed time.Duration) bool { return stored.checkRetirement(&next, start.Add(elapsed)) != nil }
	testutil.RequireEqual(t, "refusal together with the rotation", isRefusedAfter(100*time.Hour), true)

	stored.SealTimes = stored.computeSealTimes(start)
	stored.Windows = admin.NewWindows(time.Hour, time.Hour, time.Hour)
	stored.SealTimes = stored.computeSealTimes(start.Add(time.Hour))
	stored.KeyID = 2
	testutil.RequireEqual(t, "refusal within the earlier windows", isRefusedAfter(26*time.Hour-time.Second), true)
	testutil.RequireEqual(t, "refusal after them", isRefusedAfter(26*time.Hour), false)
}

func TestRetirementComparesEachShardWithItsOwnDeadline(t *testing.T) {
	// Shard 1 has had an outage, so its serving time is lower.
	ranges := []ledger.SealRange{{Earliest: 100 * time.Hour, Latest: 125 * time.Hour}, {Earliest: time.Hour, Latest: 26 * time.Hour}}
	store := Store{Options: Options{ReadSealRange: func(context.Context) ([]ledger.SealRange, *protocol.Error) { return ranges, nil }}}
	stored := storedSettings{Settings: admin.Settings{KeyID: 2, PublicKeys: []protocol.PublicKey{{ID: 1}, {ID: 2}}}}
	isRefusedAt := func(firstHours, secondHours int) bool {
		ranges[0].Earliest, ranges[1].Earliest = time.Duration(firstHours)*time.Hour, time.Duration(secondHours)*time.Hour
		return store.checkChainsSealed(t.Context(), &stored, &admin.Settings{KeyID: 2, PublicKeys: stored.PublicKeys[1:]}) != nil
	}
	testutil.RequireEqual(t, "refusal without deadlines", isRefusedAt(100, 1), true)
	store.recordSealDeadlines(t.Context(), &stored, time.Time{})
	testutil.RequireEqual(t, "refusal with chains of shard 0", isRefusedAt(125, 27), true)
	testutil.RequireEqual(t, "refusal with chains of shard 1", isRefusedAt(126, 26), true)
	testutil.RequireEqual(t, "refusal without earlier chains", isRefusedAt(126, 27), false)
}
