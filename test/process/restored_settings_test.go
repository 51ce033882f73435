package process_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// connectRouter returns a router like that of a gateway, which keeps running through restores.
func (h *harness) connectRouter() *router.Router { return h.connectRouterOf(h.Config) }

func (h *harness) connectRouterOf(settings *config.Cluster) *router.Router {
	connected := router.Connect(settings, testutil.Must(mtls.LoadNetwork(settings, cluster.Gateway(1))), router.Options{Logger: slog.New(slog.DiscardHandler)})
	h.t.Cleanup(connected.Close)
	return connected
}

func (h *harness) waitForMetadata(connected *router.Router, description string, condition func(*wire.Metadata) bool) {
	h.t.Helper()
	h.waitUntil("the router has "+description, func() bool { return connected.Metadata() != nil && condition(connected.Metadata()) })
}

// changePrice sets the price, and waits until connected has it.
func (h *harness) changePrice(connected *router.Router, newPrice uint32) {
	h.t.Helper()
	h.requireOutput(fmt.Sprint("settings --price ", newPrice), true, "")
	h.waitForMetadata(connected, fmt.Sprint("price ", newPrice), func(metadata *wire.Metadata) bool { return metadata.Parameters.Price == newPrice })
}

// depositOnFirstShard funds new accounts until one is on shard 0.
func (h *harness) depositOnFirstShard(amount int64) {
	h.t.Helper()
	h.waitUntil("shard 0 has the deposit", func() bool {
		return testutil.Must(h.admin.GetAccount(h.ctx, h.createAccount(payword.Cash, amount))).Shard == 0
	})
}

// restoreTwiceFromCopies restores twice after the paths of the cluster directory have been set back. A gateway's router,
// a backup and a cursor survive the first restore. TestDiskFromBeforeARestoreIsRefused has the surviving disk.
func restoreTwiceFromCopies(t *testing.T, expectedGeneration uint16, paths ...string) {
	h := startCluster(t)
	surviving, copies, survivingDirectory := h.connectRouter(), t.TempDir(), t.TempDir()
	h.requireOutput("backup", true, "Archived")
	copyPaths(t, copies, os.DirFS(h.Config.Directory), paths...)
	h.restoreFromArchive()
	for _, newPrice := range []uint32{110, 120, 130} {
		h.changePrice(surviving, newPrice)
	}
	h.depositOnFirstShard(1111)
	h.requireOutput("backup", true, "Archived")
	cursor := h.readLastCursor()
	copyPaths(t, survivingDirectory, os.DirFS(h.Config.Directory), "archive")

	copyPaths(t, h.Config.Directory, os.DirFS(copies), paths...)
	h.restoreFromArchive()
	testutil.RequireEqual(t, "generation of the second restore", h.Config.Restore.Generation, expectedGeneration)
	h.changePrice(surviving, 150)
	h.depositOnFirstShard(4242)
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("events --shard 0 --after "+cursor, false, "a restore has discarded its entry")

	survivingArchive := " --archive " + filepath.Join(survivingDirectory, "archive")
	h.requireOutput("backup"+survivingArchive, true, "Archived")
	h.requireOutput("events --shard 0 --after "+cursor+survivingArchive, true, `"amount":4242`)
	h.requireOutput("audit --offline"+survivingArchive, true, "Balanced")
}

func TestGatewayFollowsTwoRestoresFromOneCopy(t *testing.T) {
	t.Parallel()
	restoreTwiceFromCopies(t, 2, "archive")
}

func TestGatewayFollowsTwoRestoresOfOneGeneration(t *testing.T) {
	t.Parallel()
	restoreTwiceFromCopies(t, 1, "archive", config.FileName)
}

func TestKillSwitchOutlastsARestoreThatLosesIt(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.requireOutput("backup", true, "Archived")
	h.waitUntil("the gateway has stored the order and the setting", func() bool {
		h.requireOutput("settings --rollout 0", true, "")
		time.Sleep(2 * time.Second)
		state := hoststate.Open(h.Config, cluster.Gateway(1)).Read()
		return state.Order.Token != "" && state.Notice.Rollout.SetAtMillis >= state.Order.IssuedAtMillis
	})
	h.restoreFromArchive()
	testutil.WaitUntil(t, time.Minute, "the restored ledger has the order", func() bool {
		output, _ := h.runCommand("settings")
		return strings.Contains(output, "rollout limit  0%")
	})
	late := h.connectRouter()
	h.waitForMetadata(late, "rollout 0", func(metadata *wire.Metadata) bool { return metadata.RolloutPercent == 0 })
	h.requireOutput("settings --rollout 100", true, "")
	h.waitForMetadata(late, "rollout 100", func(metadata *wire.Metadata) bool { return metadata.RolloutPercent == 100 })
}

func TestRestoreFollowsTheCurrentBrokersAndKeys(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	// Only changed settings have their own list of brokers and keys.
	h.requireOutput("settings --quality-price 7", true, "")
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("rotate-key --delay 0s", true, "Key 2 signs")
	h.requireOutput("settings --retire-key 1 --force", true, "")
	testutil.RequireNoError(t, os.Remove(h.Config.ResolvePath("keys/ledger-1.key")))
	addresses := testutil.Must(h.ReserveAddresses(2))
	h.requireOutput(fmt.Sprintf("broker add 4 --address %s --admin-address %s", addresses[0], addresses[1]), true, "")
	h.applyToBrokers(h.Kill)
	h.Config.Brokers = testutil.Must(config.Load(h.Config.Directory)).Brokers
	h.applyToBrokers(h.WipeDisk)
	h.requireOutput("restore", true, "Restored")
	h.restartBrokers()

	var settings *admin.Settings
	h.waitUntil("key 2 signs", func() bool {
		settings = testutil.Must(h.admin.GetSettings(h.ctx))
		return settings.KeyID == 2
	})
	if len(settings.Brokers) != 4 || settings.HasKey(1) || settings.QualityPrice != 7 {
		t.Errorf("settings are %+v, expected 4 brokers, only key 2, and the archived quality price", settings)
	}
	chain := buildChain(h.startSession(payer), 1, payee.Handle(), 100)
	h.waitUntil("a chain opens", func() bool { return chain.requestCommitment(h.ctx, payer) == nil })
	testutil.RequireEqual(t, "code of a new chain", h.redeemUntilFinal(payee, chain.buildRedeem(5, true)).Code, protocol.CodeOK)
}

func TestKillSwitchOutlastsItsAdminKey(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.waitUntil("the gateway has the admin keys", func() bool {
		_, err := os.Stat(h.Config.ResolvePath("state/gateway-1/notice.json"))
		return err == nil
	})
	h.applyToBrokers(h.Kill)
	h.requireOutput("settings --rollout 0", true, "A signed order limits the rollout to 0%")
	h.restartBrokers()
	// A router has no order, like a gateway that has missed it.
	hasRollout := func(expected uint8) func(*wire.Metadata) bool {
		return func(metadata *wire.Metadata) bool { return metadata.RolloutPercent == expected }
	}
	h.waitForMetadata(h.connectRouter(), "rollout 0", hasRollout(0))
	h.requireOutput("rotate-admin-key", true, "")
	h.requireOutput("rotate-admin-key --retire-others", true, "")
	h.applyToBrokers(h.Terminate)
	h.restartBrokers()
	h.requireOutput("settings --price 110", true, "rollout limit  0%")
	late := h.connectRouter()
	h.waitForMetadata(late, "price 110", func(metadata *wire.Metadata) bool { return metadata.Parameters.Price == 110 })
	testutil.RequireEqual(t, "rollout after the rotation", late.Metadata().RolloutPercent, 0)
	h.requireOutput("settings --rollout 100", true, "")
	h.waitForMetadata(late, "rollout 100", hasRollout(100))
}

func TestKeyIsNotRetiredWhileAnOutageDelaysItsSeal(t *testing.T) {
	t.Parallel()
	const redemptionWindow = 20 * time.Second
	h := startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Configure: func(settings *config.Cluster) {
		settings.ShardCount = 2
		settings.Payments = config.Payments{
			Price: price, Fee: fee, QualityPricePerHour: 1, AllowShortWindows: true, SpendWindow: time.Second, RedemptionWindow: redemptionWindow, EpochLength: time.Second,
		}
	}})
	payer, payee := h.connectPair()
	h.openChain(payer, payee, 100)
	h.requireOutput("rotate-key --delay 0s", true, "Key 2 signs")
	h.applyToBrokers(h.Kill)
	time.Sleep(redemptionWindow + 3*time.Second)
	h.restartBrokers()
	// Chains of the new key keep later epochs unsealed throughout.
	other := h.connectDevice(h.createAccount(payword.Allowance, ampleFunds), 0)
	h.waitUntil("the key is retired", func() bool {
		h.openChain(other, payee, 1)
		time.Sleep(200 * time.Millisecond)
		_, err := h.admin.UpdateSettings(h.ctx, func(s *admin.Settings) { s.RemoveKey(1) })
		return err == nil
	})
	testutil.RequireEqual(t, "escrow of the old key's chain at its retirement", h.readBalance(payer).Escrow, 0)
}

func TestKillSwitchOutlastsARotationDuringTheOutage(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.waitUntil("the gateway has the admin keys", func() bool {
		_, err := os.Stat(h.Config.ResolvePath("state/gateway-1/notice.json"))
		return err == nil
	})
	h.applyToBrokers(h.Kill)
	h.requireOutput("settings --rollout 0", true, "A signed order limits the rollout to 0%")
	h.requireOutput("rotate-admin-key", true, "")
	h.requireOutput("rotate-admin-key --retire-others", true, "")
	h.restartBrokers()
	h.requireOutput("settings --price 110", true, "")
	late := h.connectRouter()
	h.waitForMetadata(late, "price 110", func(metadata *wire.Metadata) bool { return metadata.Parameters.Price == 110 })
	testutil.RequireEqual(t, "rollout of a gateway that has missed the order", late.Metadata().RolloutPercent, 0)
	h.requireOutput("settings --rollout 100", true, "")
	h.applyToBrokers(h.Terminate)
	h.restartBrokers()
	h.changePrice(late, 120)
	testutil.RequireEqual(t, "rollout after the order is lifted", late.Metadata().RolloutPercent, 100)
}

func TestKillSwitchFollowsASettingFromAFastClock(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	setTime := func(millis int64) error {
		_, err := h.admin.UpdateSettings(h.ctx, func(settings *admin.Settings) { settings.RolloutSetAtMillis = millis })
		return err
	}
	requireCode(t, setTime(time.Now().UnixMicro()), protocol.CodeInvalidArgument)
	future := time.Now().AddDate(10, 0, 0).UnixMilli()
	testutil.RequireNoError(t, setTime(future))
	states := []*hoststate.Store{hoststate.Open(h.Config, cluster.Gateway(1)), hoststate.Open(h.Config, cluster.Gateway(2))}
	for _, state := range states {
		h.waitUntil("the gateway has the setting", func() bool { return state.Read().Notice.Rollout.SetAtMillis == future })
	}
	h.applyToBrokers(h.Kill)
	h.requireOutput("settings --rollout 0", true, "A signed order limits the rollout to 0%")
	state := states[0].Read()
	testutil.RequireEqual(t, "limit of the gateway", state.FindRolloutLimit(state.Notice.Rollout.MetadataRevision), 0)
}

func TestRunningBrokerPassesOnAnOrderAfterARotationDuringTheOutage(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	late := cluster.Gateway(2)
	first, second := hoststate.Open(h.Config, cluster.Gateway(1)), hoststate.Open(h.Config, late)
	h.waitUntil("the gateway has the admin keys", func() bool { return len(first.Read().Notice.AdminKeySet) > 0 })
	testutil.RequireNoError(t, errors.Join(h.Kill(cluster.Broker(1)), h.Kill(cluster.Broker(2)), h.Kill(late)))
	h.requireOutput("settings --rollout 0", true, "A signed order limits the rollout to 0%")
	orderPath := filepath.Join(h.Config.DataDirectory(3), "rollout-order.jwt")
	h.waitUntil("the running broker has the order", func() bool { _, err := os.Stat(orderPath); return err == nil })
	h.requireOutput("rotate-admin-key", true, "")
	h.requireOutput("rotate-admin-key --retire-others", true, "")
	// The broker reads the key set once a second, and must not pass on the earlier one.
	keySet := testutil.Must(os.ReadFile(h.Config.ResolvePath("keys/admin.jwks")))
	h.waitUntil("the broker has the new key set", func() bool { return bytes.Equal(first.Read().Notice.AdminKeySet, keySet) })
	testutil.RequireNoError(t, h.Restart(late))
	testutil.WaitUntil(t, time.Minute, "the late gateway has the order", func() bool { return second.Read().Order.Token != "" })
}
