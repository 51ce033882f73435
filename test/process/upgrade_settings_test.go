package process_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// welcomedDevice is a device with the last Welcome of its connection, which is nil while it has none.
type welcomedDevice struct {
	device
	welcome atomic.Pointer[client.Welcome]
}

func (h *harness) connectWelcomedDevice(subject string, gatewayIndex int) *welcomedDevice {
	viewer := new(welcomedDevice)
	viewer.device = h.connectDevice(subject, gatewayIndex, func(settings *client.Config) {
		settings.Handlers.Connected = func(welcome client.Welcome) { viewer.welcome.Store(&welcome) }
		settings.Handlers.Disconnected = func(error) { viewer.welcome.Store(nil) }
	})
	return viewer
}

func (h *harness) waitForPeersEnabled(viewer *welcomedDevice, expected bool) {
	h.t.Helper()
	h.waitUntil(fmt.Sprintf("peers_enabled of %s is %t", viewer.subject, expected), func() bool {
		welcome := viewer.welcome.Load()
		return welcome != nil && welcome.PeersEnabled == expected
	})
}

// connectToEveryShard returns a device for each shard and gateway.
func (h *harness) connectToEveryShard() (viewers []*welcomedDevice) {
	accountKey, hasShard := testutil.Must(h.Config.LoadAccountKey()), map[uint16]bool{}
	for number := 0; len(hasShard) < int(h.Config.ShardCount); number++ {
		subject := fmt.Sprint("viewer-", number)
		if shard := payword.DeriveAccountID(accountKey, subject).Shard(h.Config.ShardCount); !hasShard[shard] {
			hasShard[shard] = true
			viewers = append(viewers, h.connectWelcomedDevice(subject, 0), h.connectWelcomedDevice(subject, 1))
		}
	}
	return viewers
}

func (h *harness) setFrozen(viewers []*welcomedDevice, isFrozen bool) {
	h.t.Helper()
	var freezes []admin.Freeze
	for _, viewer := range viewers {
		freezes = append(freezes, admin.Freeze{Account: viewer.subject, Frozen: isFrozen})
	}
	for _, result := range testutil.Must(h.admin.SetFrozen(h.ctx, freezes)) {
		testutil.RequireNoError(h.t, result.Err())
	}
}

func TestPricesFreezesAndTheKillSwitchWorkThroughoutAnUpgrade(t *testing.T) {
	t.Parallel()
	release, current := clustertest.BuildRelease(t), clustertest.BuildExecutable(t)
	h := startClusterWith(t, cluster.Options{Executable: release, GatewayCount: gatewayCount, ProcessesPerGateway: 2, Configure: func(settings *config.Cluster) {
		settings.ShardCount = 4
		settings.Gateway.LedgerRequests = config.Rate{PerMinute: 60_000, Burst: 1000}
		settings.Broker.AccountRequestRate = 250_000
	}})
	viewers := h.connectToEveryShard()
	waitForViewers := func(arePeersEnabled bool) {
		for _, viewer := range viewers {
			h.waitForPeersEnabled(viewer, arePeersEnabled)
		}
	}
	// The operator's command is upgraded last.
	changeSettings := func(flags string) {
		testutil.RequireNoError(t, runExecutable(release, h.Config.Directory, "settings "+flags))
	}
	h.runUnderTraffic(func() {
		for index, node := range slices.Concat(h.ListRole(config.RoleGateway), h.ListRole(config.RoleBroker)) {
			h.setFrozen(viewers, true)
			if node == cluster.Broker(3) {
				settings := admin.SettingsRequest{Settings: *testutil.Must(h.admin.GetSettings(h.ctx))}
				settings.LeaderZones = []string{"a"}
				upgraded := h.connectToBroker(1)
				upgraded.RetryTimeout = 0
				_, err := adminclient.Call[admin.Settings](h.ctx, upgraded, http.MethodPut, admin.PathSettings, settings)
				requireCode(t, err, protocol.CodeConflict)
			}
			h.restartInTurn(current, []config.Identity{node})
			waitForViewers(false)
			h.setFrozen(viewers, false)
			waitForViewers(true)

			qualityPrice := uint32(1000 + index)
			changeSettings(fmt.Sprint("--rollout 0 --quality-price ", qualityPrice))
			waitForViewers(false)
			changeSettings("--rollout 100")
			waitForViewers(true)
			for _, viewer := range viewers {
				h.waitUntil("the quote has the new price", func() bool { return testutil.Must(viewer.GetEntitlement(h.ctx)).QualityPrice == qualityPrice })
			}
		}
		h.waitForLatestVersion()
		h.setFrozen(viewers, true)
		waitForViewers(false)
	})
	h.requireBalancedAudit()
}
