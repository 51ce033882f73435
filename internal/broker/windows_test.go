package broker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/protocol"
)

// measureSealDelay opens a chain for a new payer, and returns the time until its seal.
func (f *fixture) measureSealDelay() time.Duration {
	payer := f.createAccount(1)
	f.open(payer, f.createAccount(2))
	return require(f.admin.GetEscrow(f.Context(), payer.subject))(f).Chains[0].ReleaseIn
}

func (f *fixture) changeSpendWindow(seconds uint32) {
	previous := f.router.Metadata().Revision
	require(f.admin.UpdateSettings(f.Context(), func(s *admin.Settings) { s.SpendWindowSeconds = seconds }))(f)
	f.waitUntil("the router has the new settings", func() bool { return f.router.Metadata().Revision > previous })
}

func TestWindowsAreReplicatedAndCoverWhatViewersWereTold(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, func(settings *config.Cluster) { settings.Payments.RedemptionWindow = 2 * time.Hour })
	expectWindows := func(description string, advertisedSeconds uint32, minSealDelay time.Duration) {
		t.Helper()
		if delay, advertised := f.measureSealDelay(), f.router.Metadata().Parameters.SpendWindowSeconds; delay < minSealDelay || advertised != advertisedSeconds {
			t.Errorf("%s: viewers are told %d s and the seal is in %v, expected %d s and at least %v", description, advertised, delay, advertisedSeconds, minSealDelay)
		}
	}
	f.cluster.Config.Payments.SpendWindow, f.cluster.Config.Payments.RedemptionWindow = 5*time.Minute, time.Hour
	testutil.RequireNoError(t, f.cluster.Config.Save())
	testutil.RequireNoError(t, f.cluster.Terminate(cluster.Broker(1)))
	testutil.RequireNoError(t, f.cluster.Restart(cluster.Broker(1)))
	expectWindows("after the file is changed", 3600, 3*time.Hour)
	f.changeSpendWindow(600)
	expectWindows("after the window is shortened", 600, 3*time.Hour)
	f.changeSpendWindow(10 * 3600)
	expectWindows("after the window is lengthened", 600, 12*time.Hour)

	_, err := f.admin.UpdateSettings(f.Context(), func(s *admin.Settings) { s.RedemptionWindowSeconds = 5 })
	if f.expectCode("redemption window of 5 s", err, protocol.CodeInvalidArgument); !strings.Contains(err.Error(), "redemption_window (5s)") {
		t.Errorf("error is %q, expected it to name the window", err)
	}
	if settings := require(f.admin.UpdateSettings(f.Context(), func(s *admin.Settings) { s.Windows = admin.Windows{} }))(f); settings.SpendWindowSeconds != 10*3600 {
		t.Errorf("a change without windows led to %+v, expected them unchanged", settings.Windows)
	}
}

func TestLongerSpendWindowIsAdvertisedAfterItsTransition(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, func(settings *config.Cluster) {
		settings.Payments.SpendWindow, settings.Payments.RedemptionWindow, settings.Payments.AllowShortWindows = time.Second, time.Second, true
	})
	f.changeSpendWindow(3600)
	f.waitUntil("viewers are told the longer window", func() bool { return f.router.Metadata().Parameters.SpendWindowSeconds == 3600 })
}
