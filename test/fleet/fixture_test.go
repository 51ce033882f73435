//go:build linux

// Package fleet_test runs a gateway pool as an operator does: from bundles, and
// behind real proxies.
package fleet_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
)

const testTimeout = time.Minute

// pool is a cluster whose gateways the test starts.
type pool struct {
	*cluster.Cluster
	t          *testing.T
	bundlePath string
}

var executableFlag = flag.String("executable", "", "test this chunkpay `binary` instead of building one")

func findExecutable(t *testing.T) string {
	if *executableFlag != "" {
		return *executableFlag
	}
	return clustertest.BuildExecutable(t)
}

func startPool(t *testing.T) *pool { return startPoolWith(t, cluster.Options{}) }

func startPoolWith(t *testing.T, options cluster.Options) *pool {
	p := &pool{t: t, bundlePath: filepath.Join(t.TempDir(), "gateway.bundle")}
	configure := options.Configure
	options.Executable, options.Configure = findExecutable(t), func(settings *config.Cluster) {
		settings.ShardCount, settings.GatewayPool.Address, settings.Gateways = 4, settings.Gateways[0].Address, nil
		if configure != nil {
			configure(settings)
		}
	}
	p.Cluster = clustertest.Start(t, options)
	p.requireCommand("bundle", "gateway", "--output", p.bundlePath)
	return p
}

func (p *pool) reserveAddress() string { return testutil.Must(p.ReserveAddresses(1))[0] }

func (p *pool) runCommand(arguments ...string) (string, error) {
	command := exec.Command(findExecutable(p.t), arguments...)
	command.Env = append(os.Environ(), "CHUNKPAY_DIR="+p.Config.Directory)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (p *pool) requireCommand(arguments ...string) string {
	p.t.Helper()
	output, err := p.runCommand(arguments...)
	if err != nil {
		p.t.Fatalf("chunkpay %v: %v\n%s", arguments, err, output)
	}
	return output
}

func (p *pool) waitForStatus(expectedOutput string) {
	p.t.Helper()
	var output string
	defer func() {
		if p.t.Failed() {
			p.t.Log(output)
		}
	}()
	testutil.WaitUntil(p.t, testTimeout, "status prints "+expectedOutput, func() bool {
		output, _ = p.runCommand("status")
		return strings.Contains(output, expectedOutput)
	})
}

// daemon is a process that ends with the test.
type daemon struct {
	*os.Process
	exited chan struct{}
	err    error
	// log is the standard error, and may be read once the process has exited.
	log strings.Builder
}

func startDaemon(t *testing.T, command *exec.Cmd) *daemon {
	d := &daemon{exited: make(chan struct{})}
	command.Stderr = io.MultiWriter(t.Output(), &d.log)
	testutil.RequireNoError(t, command.Start())
	d.Process = command.Process
	go func() {
		d.err = command.Wait()
		close(d.exited)
	}()
	t.Cleanup(func() { _ = d.stop() }) // A test that depends on the exit status calls stop itself.
	return d
}

func (d *daemon) stop() error {
	_ = d.Signal(syscall.SIGTERM) // The process may have exited.
	<-d.exited
	return d.err
}

// listChildren returns the IDs of the child processes.
func (d *daemon) listChildren() (ids []int) {
	for _, path := range testutil.Must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", d.Pid))) {
		text, _ := os.ReadFile(path) // The thread may have ended.
		for field := range strings.FieldsSeq(string(text)) {
			ids = append(ids, testutil.Must(strconv.Atoi(field)))
		}
	}
	return ids
}

// host is a gateway host, with a directory of its own.
type host struct {
	*daemon
	directory, address, adminAddress string
	processCount                     int
	environment                      []string
}

func (p *pool) installHost(address string, processCount int) *host {
	h := &host{directory: p.t.TempDir(), address: address, adminAddress: p.reserveAddress(), processCount: processCount}
	p.requireCommand("join", p.bundlePath, "--dir", h.directory)
	return h
}

func (p *pool) launchHost(h *host) {
	command := exec.Command(findExecutable(p.t),
		"gateway", "--dir", h.directory, "--listen", h.address, "--admin-listen", h.adminAddress, "--processes", strconv.Itoa(h.processCount))
	command.Env = append(os.Environ(), h.environment...)
	h.daemon = startDaemon(p.t, command)
}

func (p *pool) waitForReadiness(h *host) {
	p.t.Helper()
	testutil.WaitUntil(p.t, testTimeout, "the host is ready", func() bool {
		_, err := p.fetchText("https://" + h.adminAddress + "/readyz")
		return err == nil
	})
}

func (p *pool) startHost(address string, processCount int) *host {
	h := p.installHost(address, processCount)
	p.launchHost(h)
	p.waitForReadiness(h)
	return h
}

// sumMetric returns the sum of a gateway metric over its labels.
func (p *pool) sumMetric(h *host, name string) (sum int) {
	metrics := testutil.Must(p.fetchText("https://" + h.adminAddress + "/metrics"))
	for _, match := range regexp.MustCompile(`(?m)^chunkpay_gateway_`+name+`(?:\{.*\})? (\d+)$`).FindAllStringSubmatch(metrics, -1) {
		sum += testutil.Must(strconv.Atoi(match[1]))
	}
	return sum
}

// fetchText returns the body of a response from a host's admin address, if it has status 200.
func (p *pool) fetchText(url string) (string, error) {
	settings := testutil.Must(p.Config.LoadAdminTLS())
	settings.ServerName = config.PoolIdentity.FormatServerName()
	return testutil.FetchText(settings, url)
}

func waitForPort(t *testing.T, address string) {
	testutil.WaitUntil(t, testTimeout, address+" accepts connections", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
}

// issueLoginToken returns a token of a new account.
func (p *pool) issueLoginToken() string {
	return testutil.Must(testutil.Must(p.Config.LoadLoginIssuer()).IssueToken(rand.Text(), time.Hour, auth.Claims{}))
}

// startViewer starts to connect a new account through the public address.
func (p *pool) startViewer(settings *tls.Config, handlers client.Handlers) *client.Client {
	viewer := testutil.Must(client.New(client.Config{
		Directory: client.StaticGateways(p.Config.GatewayPool.Address), Login: client.StaticLogin(p.issueLoginToken()),
		Dialer: &client.TLSDialer{TLS: settings}, Handlers: handlers,
	}))
	p.t.Cleanup(viewer.Abort)
	return viewer
}

// connectViewer is startViewer, and waits until the viewer has reached the ledger.
func (p *pool) connectViewer(settings *tls.Config, handlers client.Handlers) *client.Client {
	p.t.Helper()
	viewer := p.startViewer(settings, handlers)
	p.requireBalance(viewer)
	return viewer
}

// requireBalance waits until viewer has reached the ledger.
func (p *pool) requireBalance(viewer *client.Client) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), testTimeout)
	defer cancel()
	_, err := viewer.GetBalance(ctx)
	testutil.RequireNoError(p.t, err)
}
