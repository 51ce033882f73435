//go:build linux

package fleet_test

import (
	"net"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
)

func TestHostSupervisesItsProcessesOnOnePort(t *testing.T) {
	t.Parallel()
	const viewerCount, serving = 48, "48 viewers in 3 processes"
	p := startPool(t)
	if output, err := p.runCommand("status"); err == nil || !strings.Contains(output, "No gateway has registered") {
		t.Errorf("status of a cluster without gateways:\n%s", output)
	}
	h := p.startHost(p.Config.GatewayPool.Address, 3)
	var viewers []*client.Client
	for range viewerCount {
		viewers = append(viewers, p.connectViewer(testutil.Must(p.Config.LoadViewerTLS()), client.Handlers{}))
	}
	p.waitForStatus(serving)
	metrics := testutil.Must(p.fetchText("https://" + h.adminAddress + "/metrics"))
	testutil.RequireEqual(t, "processes with metrics", len(regexp.MustCompile(`chunkpay_gateway_viewers\{process="\d"\} `).FindAllString(metrics, -1)), 3)
	if output, err := p.runCommand("gateway", "--admin-listen", h.adminAddress, "--processes", "2"); err == nil || !strings.Contains(output, "address already in use") {
		t.Errorf("a second copy of the command returned %v:\n%s", err, output)
	}

	failed := h.listChildren()[:2]
	testutil.RequireNoError(t, syscall.Kill(failed[0], syscall.SIGKILL))
	testutil.RequireNoError(t, syscall.Kill(failed[1], syscall.SIGSTOP))
	p.waitForStatus("Not ready for viewers")
	testutil.WaitUntil(t, testTimeout, "both processes are replaced", func() bool {
		children := h.listChildren()
		return len(children) == 3 && !slices.Contains(children, failed[0]) && !slices.Contains(children, failed[1])
	})
	for _, viewer := range viewers {
		p.requireBalance(viewer)
	}
	p.waitForStatus(serving)
	p.waitForStatus("Everything is serving")

	// Without their supervisor, the processes drain and free the port.
	testutil.RequireNoError(t, h.Kill())
	<-h.exited
	testutil.RequireNoError(t, testutil.Must(net.Listen("tcp", h.address)).Close())
	if output, err := p.runCommand("status"); err == nil || !strings.Contains(output, "No gateway is serving") {
		t.Errorf("status without gateways returned %v:\n%s", err, output)
	}
}

func TestHostServesUpToTheLimitOfEveryProcess(t *testing.T) {
	t.Parallel()
	const processCount, connectionLimit = 3, 8
	p := startPoolWith(t, cluster.Options{Configure: func(settings *config.Cluster) { settings.Gateway.MaxConnections = connectionLimit }})
	p.startHost(p.Config.GatewayPool.Address, processCount)
	for range processCount * connectionLimit {
		p.connectViewer(testutil.Must(p.Config.LoadViewerTLS()), client.Handlers{})
	}
	p.waitForStatus("24 viewers in 3 processes")
}

func TestHostWhoseProcessesCannotStartFails(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	listener := testutil.Must(net.Listen("tcp", p.Config.GatewayPool.Address))
	defer listener.Close()
	output, err := p.runCommand("gateway", "--listen", listener.Addr().String(), "--admin-listen", p.reserveAddress(), "--processes", "2")
	if err == nil || !strings.Contains(output, "address already in use") {
		t.Errorf("gateway on an occupied port returned %v:\n%s", err, output)
	}
}

func TestRegisteredHostIsDiscoveredAndTakesPartInARotation(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	h := p.startHost(p.Config.GatewayPool.Address, 1)
	isDiscovered := func() bool {
		return strings.Contains(testutil.Must(testutil.FetchText(testutil.Must(p.Config.LoadAdminTLS()), "https://"+p.Config.Brokers[0].AdminAddress+"/targets")), h.adminAddress)
	}
	testutil.WaitUntil(t, testTimeout, "Prometheus can discover the host", isDiscovered)

	p.requireCommand("rotate-authority")
	if output, err := p.runCommand("rotate-authority"); err == nil || !strings.Contains(output, "gateway-0 at "+h.adminAddress) {
		t.Errorf("the second step returned %v, expected it to wait for the host:\n%s", err, output)
	}
	p.requireCommand("bundle", "gateway", "--output", p.bundlePath)
	p.requireCommand("join", p.bundlePath, "--dir", h.directory)
	testutil.WaitUntil(t, testTimeout, "the second step is taken", func() bool {
		output, _ := p.runCommand("rotate-authority")
		return strings.Contains(output, "Step 2 of 3")
	})

	testutil.RequireNoError(t, h.stop())
	testutil.WaitUntil(t, testTimeout, "the stopped host is no target", func() bool { return !isDiscovered() })
}
