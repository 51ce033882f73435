//go:build linux

package fleet_test

import (
	"context"
	"encoding/pem"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/protocol"
)

var (
	failoverViewerCount = flag.Int("viewers", 12, "connected viewers, and logins, in each case of the failover test")
	maxFailoverTime     = flag.Duration("max-failover-time", 20*time.Second, "limit on each native request and login of the failover test; the goal of 6s needs a host with spare CPU")
)

// faultWindow is the time after a fault over which requests and logins are spread.
const faultWindow = 5 * time.Second

// faultyLink is the name under which the cluster partitions the faulty host.
var faultyLink = cluster.Gateway(100)

// hostPair is a pool of two hosts, of which clients without a balancer try the faulty one first.
type hostPair struct {
	*pool
	faulty, healthy *host
	hasBalancer     bool
	// areKeysWithheld fails the faulty host's fetches of the login keys.
	areKeysWithheld atomic.Bool
}

func startHostPair(t *testing.T, hasBalancer bool) *hostPair {
	if listener, err := net.Listen("tcp", "[::1]:0"); err == nil {
		listener.Close()
	} else if !hasBalancer && os.Getenv("CI") != "true" {
		t.Skipf("the host has no IPv6: %v", err)
	}
	p := &hostPair{pool: startPoolWith(t, cluster.Options{Partitionable: true}), hasBalancer: hasBalancer}
	issuer := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/faulty" && p.areKeysWithheld.Load() {
			writer.WriteHeader(http.StatusBadGateway)
		} else {
			http.ServeFile(writer, request, p.Config.ResolvePath(p.Config.Login.JWKS))
		}
	}))
	t.Cleanup(issuer.Close)
	issuerCertificate := filepath.Join(t.TempDir(), "issuer.crt")
	testutil.RequireNoError(t, os.WriteFile(issuerCertificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw}), 0o600))

	// The name localhost has both addresses, in a browser too.
	faultyAddress, healthyAddress := strings.Replace(p.Config.GatewayPool.Address, "127.0.0.1", "[::1]", 1), p.Config.GatewayPool.Address
	if hasBalancer {
		faultyAddress, healthyAddress = p.reserveAddress(), p.reserveAddress()
	}
	p.faulty, p.healthy = p.installHost(faultyAddress, 2), p.installHost(healthyAddress, 1)
	p.faulty.environment = []string{mtls.ProxyVariable + "=" + testutil.Must(p.StartPartitionProxy(faultyLink))}
	for path, h := range map[string]*host{"/faulty": p.faulty, "/healthy": p.healthy} {
		h.environment = append(h.environment, "SSL_CERT_FILE="+issuerCertificate)
		settings := testutil.Must(config.Load(h.directory))
		settings.Login.JWKS = issuer.URL + path
		testutil.RequireNoError(t, settings.Save())
		p.launchHost(h)
		p.waitForReadiness(h)
	}
	if hasBalancer {
		p.startProxy(publishtest.RequireProgram(t, "haproxy"), haproxyDefaults+readRecipe("haproxy.cfg"), p.faulty, p.healthy)
	}
	return p
}

func (p *hostPair) getPublicAddress() string {
	return strings.Replace(p.Config.GatewayPool.Address, "127.0.0.1", "localhost", 1)
}

// requester reads a balance. It logs in at its first call.
type requester func() error

func (p *hostPair) newNativeRequester() requester {
	login := client.StaticLogin(p.issueLoginToken())
	connect := sync.OnceValue(func() *client.Client {
		viewer := testutil.Must(client.New(client.Config{Address: p.getPublicAddress(), Login: login, Dialer: &client.TLSDialer{
			TLS:        testutil.Must(p.Config.LoadAdminTLS()),
			LookupHost: func(context.Context, string) ([]string, error) { return []string{"::1", "127.0.0.1"}, nil },
		}}))
		p.t.Cleanup(viewer.Abort)
		return viewer
	})
	return func() error {
		ctx, cancel := context.WithTimeout(p.t.Context(), testTimeout)
		defer cancel()
		_, err := connect().GetBalance(ctx)
		return err
	}
}

func (p *hostPair) connectRequesters(count int, create func() requester) (requesters []requester) {
	// A page with several URLs dials one at random.
	const maxExtraCount = 20
	for index := 0; index < count || p.sumMetric(p.faulty, "viewers") == 0; index++ {
		if index == count+maxExtraCount {
			p.t.Fatal("no viewer has reached the host that is to fail")
		}
		requesters = append(requesters, create())
		testutil.RequireNoError(p.t, requesters[index]())
	}
	return requesters
}

// passesHealthCheck makes the check that load balancers are told to make.
func (p *pool) passesHealthCheck(h *host) bool {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Head("http://" + h.address + protocol.DirectoryPath)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (h *host) signalAll(signal syscall.Signal) {
	for _, id := range append([]int{h.Pid}, h.listChildren()...) {
		_ = syscall.Kill(id, signal) // The process may have exited.
	}
}

type hostFault struct {
	// summary is how status begins to describe the fault.
	summary        string
	inject, repair func(*hostPair)
}

var hostFaults = map[string]hostFault{
	"dead": {"No answer from ", func(p *hostPair) { p.faulty.signalAll(syscall.SIGKILL) }, func(p *hostPair) { p.launchHost(p.faulty) }},
	"hung": {"No answer from ", func(p *hostPair) {
		p.faulty.signalAll(syscall.SIGSTOP)
		p.t.Cleanup(func() { p.faulty.signalAll(syscall.SIGCONT) })
	}, func(p *hostPair) { p.faulty.signalAll(syscall.SIGCONT) }},
	"cut off": {
		"Cut off from the ledger: ",
		func(p *hostPair) { testutil.RequireNoError(p.t, p.Isolate(faultyLink)) }, func(p *hostPair) { testutil.RequireNoError(p.t, p.Heal(faultyLink)) },
	},
	"without login keys": {"No current login keys on ", func(p *hostPair) {
		p.areKeysWithheld.Store(true)
		testutil.RequireNoError(p.t, p.faulty.stop())
		p.launchHost(p.faulty)
		waitForPort(p.t, p.faulty.adminAddress)
	}, func(p *hostPair) { p.areKeysWithheld.Store(false) }},
}

// measureFailover injects fault, requires that each viewer is then served, logs how long that takes, and returns the longest time.
func (p *hostPair) measureFailover(fault hostFault, requestCount, loginCount int, create func() requester) (maxDuration time.Duration) {
	groups := map[string][]requester{"requests": p.connectRequesters(requestCount, create)}
	for range loginCount {
		groups["logins"] = append(groups["logins"], create())
	}
	fault.inject(p)
	var calls sync.WaitGroup
	durations := map[string][]time.Duration{}
	for name, requesters := range groups {
		values := make([]time.Duration, len(requesters))
		durations[name] = values
		for index, request := range requesters {
			calls.Go(func() {
				// Of two that start together, a balancer sends one to each host.
				time.Sleep(faultWindow * time.Duration(index-index%2) / time.Duration(len(requesters)))
				startTime := time.Now()
				if err := request(); err != nil {
					p.t.Errorf("%s, index %d: %v", name, index, err)
				}
				values[index] = time.Since(startTime).Round(10 * time.Millisecond)
			})
		}
	}
	calls.Wait()
	for name, values := range durations {
		slices.Sort(values)
		count := len(values)
		p.t.Logf("%d %s: median %v, p99 %v, maximum %v", count, name, values[count/2], values[count*99/100], values[count-1])
		maxDuration = max(maxDuration, values[count-1])
	}
	return maxDuration
}

func runForEachFault(t *testing.T, run func(t *testing.T, faultName string, hasBalancer bool)) {
	for name := range hostFaults {
		for _, hasBalancer := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, balancer=%t", name, hasBalancer), func(t *testing.T) { run(t, name, hasBalancer) })
		}
	}
}

func TestOtherHostsServeWhatOneCannot(t *testing.T) {
	t.Parallel()
	runForEachFault(t, func(t *testing.T, faultName string, hasBalancer bool) {
		t.Parallel()
		p, fault := startHostPair(t, hasBalancer), hostFaults[faultName]
		if duration := p.measureFailover(fault, *failoverViewerCount, *failoverViewerCount, p.newNativeRequester); duration > *maxFailoverTime {
			t.Errorf("the slowest request or login took %v, expected at most %v", duration, *maxFailoverTime)
		}
		testutil.WaitUntil(t, testTimeout, "the faulty host fails its health check", func() bool { return !p.passesHealthCheck(p.faulty) })
		p.waitForStatus(fault.summary + testutil.Must(os.Hostname()) + " at " + p.faulty.adminAddress)
		fault.repair(p)
		testutil.WaitUntil(t, testTimeout, "the repaired host passes its health check", func() bool { return p.passesHealthCheck(p.faulty) })
		p.waitForStatus("Everything is serving")
	})
}

func TestCutOffHostShedsIdleViewersAndRefusesConnections(t *testing.T) {
	t.Parallel()
	p := startHostPair(t, false)
	p.connectRequesters(8, p.newNativeRequester)
	hostFaults["cut off"].inject(p)
	testutil.WaitUntil(t, testTimeout, "all viewers are on the healthy host", func() bool { return p.sumMetric(p.healthy, "viewers") == 8 })
	testutil.WaitUntil(t, testTimeout, "the faulty host refuses connections", func() bool {
		connection, err := net.Dial("tcp", p.faulty.address)
		return err != nil || connection.Close() != nil
	})
}

func TestHostThatMissesAKeyRotationKeepsItsViewers(t *testing.T) {
	t.Parallel()
	p := startHostPair(t, false)
	requesters := p.connectRequesters(4, p.newNativeRequester)
	viewerCount, files := p.sumMetric(p.faulty, "viewers"), p.Config.KeyFiles()
	p.areKeysWithheld.Store(true)
	testutil.RequireNoError(t, files.RemoveKey(keystore.LoginName))
	keySet := testutil.Must(auth.MarshalKeySet(testutil.Must(files.CreateSigningKey(keystore.LoginName))))
	testutil.RequireNoError(t, files.ReplaceFile(keystore.LoginName+".jwks", keySet))

	testutil.RequireNoError(t, p.newNativeRequester()())
	p.waitForStatus("has newer ones")
	testutil.RequireEqual(t, "the host passes its health check", p.passesHealthCheck(p.faulty), false)
	for _, request := range requesters {
		testutil.RequireNoError(t, request())
	}
	testutil.WaitUntil(t, testTimeout, "the host has its earlier viewers", func() bool { return p.sumMetric(p.faulty, "viewers") == viewerCount })
}

func TestOutageOfTheWholeLedgerMovesNobody(t *testing.T) {
	t.Parallel()
	const viewerCount = 8
	p := startHostPair(t, true)
	requesters := p.connectRequesters(viewerCount, p.newNativeRequester)
	for _, broker := range p.ListRole(config.RoleBroker) {
		testutil.RequireNoError(t, p.Pause(broker))
	}
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		testutil.RequireEqual(t, "both hosts pass the health check", p.passesHealthCheck(p.faulty) && p.passesHealthCheck(p.healthy), true)
	}
	for _, broker := range p.ListRole(config.RoleBroker) {
		testutil.RequireNoError(t, p.Resume(broker))
	}
	p.waitForStatus("Everything is serving")
	for _, request := range requesters {
		testutil.RequireNoError(t, request())
	}
	testutil.RequireEqual(t, "ended connections", p.sumMetric(p.faulty, "closes_total")+p.sumMetric(p.healthy, "closes_total"), 0)
}
