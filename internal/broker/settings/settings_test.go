package settings

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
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
