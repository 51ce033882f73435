package budget

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
)

func TestAccountIsKeptUntilItHasNoConnectionAndFullBuckets(t *testing.T) {
	settings := config.NewCluster().Gateway
	settings.Offers = config.Rate{PerMinute: 1, Burst: 1}
	table, id := NewTable(&settings), payword.AccountID{1}
	isKeptAt := func(now time.Duration) bool {
		table.SetTime(now)
		table.RemoveIdleAccounts()
		return table.HasAccount(id)
	}
	entry := table.FindAccount(id)
	testutil.RequireEqual(t, "refusal of the first offer", table.Charge(entry, OfferResource, 1), nil)
	testutil.RequireEqual(t, "delay of the second offer", table.Charge(entry, OfferResource, 1).RetryAfter().Round(time.Second), time.Minute)
	testutil.RequireEqual(t, "refusal of another resource", table.Charge(entry, LedgerResource, 1), nil)
	testutil.RequireEqual(t, "kept with a used bucket", isKeptAt(59*time.Second), true)
	table.AddConnection(entry)
	testutil.RequireEqual(t, "kept with a connection", isKeptAt(time.Minute), true)
	table.RemoveConnection(entry)
	testutil.RequireEqual(t, "kept when idle", isKeptAt(time.Minute), false)
}
