// Package gatewayload_test measures what joins and misbehaving clients cost a
// gateway process on loopback:
//
//	go test ./test/gatewayload -run - -bench Flood -benchtime 1x
package gatewayload_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	viewerCount    = 1000
	anonymousCount = 10_000
	// requestInterval is the time between the balance requests of each viewer.
	requestInterval = 2 * time.Second
	joinInterval    = 50 * time.Millisecond
	phaseDuration   = 24 * time.Second
	// requestTimeout is the latency that a failed request counts as.
	requestTimeout = 8 * time.Second
)

// target is a gateway process that the benchmark has started.
type target struct {
	address string
	tls     *tls.Config
	issuer  *auth.Issuer
	process *process.Process
}

func startTarget(b *testing.B, executable string) *target {
	running := clustertest.Start(b, cluster.Options{BrokerCount: 1, GatewayCount: 1, Configure: func(settings *config.Cluster) {
		settings.ReplicaCount, settings.ShardCount, settings.Gateway.TrustedProxies = 1, 4, nil
	}})
	if executable != "" {
		testutil.RequireNoError(b, running.Kill(cluster.Gateway(1)))
		testutil.RequireNoError(b, running.RestartWith(cluster.Gateway(1), executable))
		testutil.RequireNoError(b, running.WaitUntilReady(b.Context(), cluster.Gateway(1)))
	}
	g := &target{
		address: running.Config.Gateways[0].Address, tls: testutil.Must(running.Config.LoadViewerTLS()),
		issuer:  testutil.Must(running.Config.LoadLoginIssuer()),
		process: &process.Process{Pid: int32(running.ProcessIDs()[cluster.Gateway(1)])},
	}
	g.tls.ServerName = "localhost"
	return g
}

// dial connects from a random one of sourceCount loopback addresses in 127.network.0.0/16.
// The connection ends with ctx.
func (g *target) dial(ctx context.Context, network byte, sourceCount int) (net.Conn, error) {
	index := rand.N(sourceCount)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, network, byte(index/250), byte(1+index%250))}, Timeout: requestTimeout}
	socket, err := dialer.DialContext(ctx, "tcp", g.address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() {
		// A reset leaves no socket in TIME_WAIT.
		_ = socket.(*net.TCPConn).SetLinger(0)
		socket.Close()
	})
	return socket, nil
}

func (g *target) upgrade(connection net.Conn) error {
	_, _, err := ws.Dialer{}.Upgrade(connection, &url.URL{Scheme: "wss", Host: g.address, Path: protocol.ConnectPath})
	return err
}

func (g *target) issueToken(subject string) string {
	return testutil.Must(g.issuer.IssueToken(subject, time.Hour, auth.Claims{}))
}

func (g *target) logIn(connection net.Conn, subject string) error {
	if err := errors.Join(connection.SetDeadline(time.Now().Add(requestTimeout)), g.upgrade(connection)); err != nil {
		return err
	}
	return call(connection, &protocol.Hello{Version: protocol.Version, LoginToken: g.issueToken(subject)}, new(protocol.Welcome))
}

func encodeFrame(messages ...protocol.Message) []byte {
	var frame []byte
	for _, message := range messages {
		frame = protocol.AppendMessage(frame, 1, message)
	}
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(frame)))
}

func call(connection net.Conn, request, reply protocol.Message) error {
	_, err := connection.Write(encodeFrame(request))
	if err = errors.Join(err, connection.SetDeadline(time.Now().Add(requestTimeout))); err != nil {
		return err
	}
	frame, err := wsutil.ReadServerBinary(connection)
	if err != nil {
		return err
	}
	message, _, refusal := protocol.SplitMessage(frame)
	if refusal == nil {
		refusal = message.Decode(reply)
	}
	if refusal != nil {
		return refusal
	}
	return nil
}

// joinViewer connects an honest viewer from an address of its own.
func (g *target) joinViewer(ctx context.Context) (net.Conn, error) {
	socket, err := g.dial(ctx, 1, 60_000)
	if err != nil {
		return nil, err
	}
	connection := tls.Client(socket, g.tls)
	return connection, g.logIn(connection, fmt.Sprint("viewer-", rand.Uint64()))
}

// latencies is safe for concurrent use.
type latencies struct {
	mutex  sync.Mutex
	values []time.Duration
}

func (l *latencies) record(action func() error) {
	start := time.Now()
	err := action()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.values = append(l.values, time.Since(start)); err != nil {
		l.values[len(l.values)-1] = requestTimeout
	}
}

func (l *latencies) computeP99Millis() float64 {
	slices.Sort(l.values)
	return l.values[len(l.values)*99/100].Seconds() * 1000
}

// measurePhase has viewers read their balances and others join, and reports the results.
func (g *target) measurePhase(b *testing.B, viewers []net.Conn, phase string) (peakMiB float64) {
	var requests latencies
	var joinsByHalf [2]latencies
	var group sync.WaitGroup
	start := time.Now()
	for _, viewer := range viewers {
		group.Go(func() {
			for offset := rand.N(requestInterval); offset < phaseDuration && sleep.Until(b.Context(), start.Add(offset)) == nil; offset += requestInterval {
				requests.record(func() error {
					return errors.Join(viewer.SetDeadline(time.Time{}), call(viewer, &protocol.GetBalance{}, new(protocol.Balance)))
				})
			}
		})
	}
	for ; time.Since(start) < phaseDuration; time.Sleep(joinInterval) {
		peakMiB = max(peakMiB, float64(testutil.Must(g.process.MemoryInfo()).RSS)/(1<<20))
		joins := &joinsByHalf[min(2*time.Since(start)/phaseDuration, 1)]
		group.Go(func() {
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			joins.record(func() error { _, err := g.joinViewer(ctx); return err })
		})
	}
	group.Wait()
	b.ReportMetric(requests.computeP99Millis(), phase+"-request-p99-ms")
	b.ReportMetric(joinsByHalf[0].computeP99Millis(), phase+"-early-join-p99-ms")
	b.ReportMetric(joinsByHalf[1].computeP99Millis(), phase+"-late-join-p99-ms")
	b.ReportMetric(peakMiB, phase+"-MiB")
	return peakMiB
}

func runFlood(b *testing.B, executable string, anonymous []behavior, sourceCount int) {
	g := startTarget(b, executable)
	viewers := make([]net.Conn, viewerCount)
	var joins errgroup.Group
	joins.SetLimit(16)
	for index := range viewers {
		joins.Go(func() (err error) {
			viewers[index], err = g.joinViewer(b.Context())
			return err
		})
	}
	testutil.RequireNoError(b, joins.Wait())
	quietMiB := g.measurePhase(b, viewers, "quiet")

	ctx, cancel := context.WithCancel(b.Context())
	var group sync.WaitGroup
	var connectionCount atomic.Int64
	// Each misbehaving client connects again when the gateway closes its connection.
	repeat := func(act behavior, network byte, sourceCount int) {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			attempt, endAttempt := context.WithCancel(ctx)
			if socket, err := g.dial(attempt, network, sourceCount); err == nil {
				connectionCount.Add(1)
				// Every behavior ends with the error of a closed connection.
				_ = act(g, socket)
			}
			endAttempt()
		}
	}
	for index := range anonymousCount {
		group.Go(func() { repeat(anonymous[index%len(anonymous)], 2, sourceCount) })
	}
	for index := range 4 * len(accountBehaviors) {
		group.Go(func() { repeat(accountBehaviors[index%len(accountBehaviors)], 3, 250) })
	}
	floodMiB := g.measurePhase(b, viewers, "flood")
	cancel()
	group.Wait()
	b.ReportMetric(floodMiB/quietMiB, "memory-ratio")
	b.ReportMetric(float64(connectionCount.Load()), "flood-connections")
	b.ReportMetric(0, "ns/op")
}

func BenchmarkFlood(b *testing.B) {
	all := []behavior{sendHalfHello, stallAfterHello, sendHalfHeader, sendHalfFrame, sendEmptyFrames}
	for _, flood := range []struct {
		name        string
		anonymous   []behavior
		sourceCount int
	}{
		{"half-hellos", all[:1], 4},
		{"stalled-handshakes", all[1:2], 4},
		{"all", all, 4},
		{"all-from-5000-addresses", all, 5000},
	} {
		b.Run(flood.name+"/release", func(b *testing.B) { runFlood(b, clustertest.BuildRelease(b), flood.anonymous, flood.sourceCount) })
		b.Run(flood.name+"/current", func(b *testing.B) { runFlood(b, "", flood.anonymous, flood.sourceCount) })
	}
}
