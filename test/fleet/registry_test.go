//go:build linux

package fleet_test

import (
	"crypto/ed25519"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
)

func (p *pool) applyToBrokers(action func(config.Identity) error, ids ...uint16) {
	for _, id := range ids {
		testutil.RequireNoError(p.t, action(cluster.Broker(id)))
	}
}

func postOrder(h *host, token string) (status int) {
	response := testutil.Must(http.Post("http://"+h.address+registry.OrderPath, "application/json", strings.NewReader(`{"order":"`+token+`"}`))) //nolint:bodyclose // The linter does not follow the result of Must.
	defer response.Body.Close()
	return response.StatusCode
}

func TestKillSwitchNeedsNoLedger(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	first, second := p.startHost(p.Config.GatewayPool.Address, 2), p.startHost(p.reserveAddress(), 1)
	var peersEnabled atomic.Bool
	p.connectViewer(testutil.Must(p.Config.LoadViewerTLS()), client.Handlers{Connected: func(welcome client.Welcome) { peersEnabled.Store(welcome.PeersEnabled) }})
	waitForRollout := func(percent int, hosts ...*host) {
		t.Helper()
		testutil.WaitUntil(t, testTimeout, "the viewer has the rollout", func() bool { return peersEnabled.Load() == (percent > 0) })
		for _, h := range hosts {
			p.waitForReadiness(h)
			testutil.WaitUntil(t, testTimeout, "the host has the rollout", func() bool { return p.sumMetric(h, "rollout_percent") == percent*h.processCount })
		}
	}
	testutil.WaitUntil(t, testTimeout, "the viewer may use peers", peersEnabled.Load)
	p.waitForStatus("Everything is serving")

	p.applyToBrokers(p.Kill, 1, 2)
	p.requireCommand("settings", "--rollout", "0")
	waitForRollout(0, first, second)
	// The remaining broker passes the order to a host with an empty disk.
	third := p.startHost(p.reserveAddress(), 1)
	waitForRollout(0, third)
	p.requireCommand("settings", "--rollout", "100")
	waitForRollout(100, first, second, third)

	// An order from a clock that is ahead does not outlast the next command.
	issuer, future := testutil.Must(p.Config.LoadAdminIssuer()), time.Now().Add(time.Hour).UnixMilli()
	lift := testutil.Must(issuer.SignRolloutOrder(auth.RolloutOrder{MaxPercent: 100, IssuedAtMillis: future}))
	testutil.RequireEqual(t, "status of a valid order", postOrder(first, lift), http.StatusOK)
	p.applyToBrokers(p.Kill, 3)
	if output := p.requireCommand("settings", "--rollout", "0"); !strings.Contains(output, "0% on 3 of 3 gateways") {
		t.Errorf("without any broker, the command prints:\n%s", output)
	}
	otherKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for name, token := range map[string]string{
		"another key's order": testutil.Must(auth.NewIssuer(otherKey, p.Config.ID, "").SignRolloutOrder(auth.RolloutOrder{MaxPercent: 100, IssuedAtMillis: 2 * future})),
		"an admin token":      testutil.Must(issuer.IssueToken("support", time.Hour, auth.Claims{})),
	} {
		testutil.RequireEqual(t, "status of "+name, postOrder(first, token), http.StatusUnauthorized)
	}
	testutil.RequireEqual(t, "status of a repeated earlier order", postOrder(first, lift), http.StatusOK)
	waitForRollout(0, first, second, third)

	// No broker has heard of the last order, which only the disks of the hosts keep.
	for _, h := range []*host{first, second, third} {
		testutil.RequireNoError(t, h.stop())
	}
	p.applyToBrokers(p.Restart, 1, 2, 3)
	p.launchHost(first)
	adminClient := testutil.Must(adminclient.New(p.Config, ""))
	waitForRollout(0, first)
	testutil.WaitUntil(t, testTimeout, "the settings show the order", func() bool { return testutil.Must(adminClient.GetSettings(t.Context())).RolloutLimit != nil })
	p.requireCommand("settings", "--price", "120")
	testutil.WaitUntil(t, testTimeout, "a change of the price keeps the order", func() bool { return strings.Contains(p.requireCommand("settings"), "rollout limit  0%") })
	testutil.Must(adminClient.UpdateSettings(t.Context(), func(settings *admin.Settings) { settings.RolloutPercent = 99 }))
	testutil.Must(adminClient.UpdateSettings(t.Context(), func(settings *admin.Settings) { settings.RolloutPercent = 100 }))
	p.launchHost(second)
	waitForRollout(100, first, second)
}

func TestDeadHostIsRememberedAndCanBeRemoved(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	first, second := p.startHost(p.Config.GatewayPool.Address, 1), p.startHost(p.reserveAddress(), 1)
	p.waitForStatus(second.adminAddress)
	second.signalAll(syscall.SIGKILL)
	if output, err := p.runCommand("status", "--wait", testTimeout.String()); err != nil || !strings.Contains(output, "No answer from") {
		t.Errorf("status --wait returned %v, expected success with a warning:\n%s", err, output)
	}

	first.signalAll(syscall.SIGKILL)
	p.applyToBrokers(p.Kill, 1, 2, 3)
	p.applyToBrokers(p.Restart, 1, 2, 3)
	p.waitForStatus("balanced at")
	if output, err := p.runCommand("status"); err == nil || !strings.Contains(output, "No gateway is serving") {
		t.Errorf("with every gateway dead and the brokers restarted, status returned %v:\n%s", err, output)
	}

	p.launchHost(first)
	p.requireCommand("gateway", "remove", second.adminAddress)
	p.waitForStatus("Everything is serving")
}

func TestRestartedHostReceivesViewersFromTheOthers(t *testing.T) {
	t.Parallel()
	const viewerCount = 300
	p := startPool(t)
	first, second := p.startHost(p.reserveAddress(), 1), p.startHost(p.reserveAddress(), 1)
	p.startProxy(publishtest.RequireProgram(t, "haproxy"), haproxyDefaults+readRecipe("haproxy.cfg"), first, second)
	testutil.RequireNoError(t, second.stop())
	for range viewerCount {
		p.startViewer(testutil.Must(p.Config.LoadAdminTLS()), client.Handlers{})
	}
	testutil.WaitUntil(t, testTimeout, "the first host has all viewers", func() bool { return p.sumMetric(first, "viewers") == viewerCount })
	p.launchHost(second)
	p.waitForReadiness(second)
	testutil.WaitUntil(t, testTimeout, "viewers move to the restarted host", func() bool { return p.sumMetric(second, "viewers") >= 8 })
}
