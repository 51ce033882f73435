package gatewayload_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
)

const (
	uploaderCount = 600
	// candidateCount is the size of a reply that counts as having found peers.
	candidateCount = 12
	// recoveryWindow is the time after a fault in which a joiner keeps searching.
	recoveryWindow = 6 * time.Second
)

func startViewer(b *testing.B, running *cluster.Cluster, gatewayIndex int, subject string, spareKbps uint32, handlers client.Handlers) *client.Client {
	token := testutil.Must(testutil.Must(running.Config.LoadLoginIssuer()).IssueToken(subject, time.Hour, auth.Claims{}))
	viewer := testutil.Must(client.New(client.Config{
		Directory: client.StaticGateways(running.Config.Gateways[gatewayIndex].Address), Login: client.StaticLogin(token),
		Dialer: &client.TLSDialer{TLS: testutil.Must(running.Config.LoadViewerTLS())}, Handlers: handlers,
	}))
	b.Cleanup(func() { testutil.RequireNoError(b, viewer.Close(context.Background())) })
	testutil.RequireNoError(b, viewer.Announce(client.Announce{Title: "finale", HeldAhead: 1000, SpareKbps: spareKbps, Transports: 1}))
	return viewer
}

// BenchmarkRecovery reports the time from a fault until a viewer's searches succeed again.
// The uploaders are all on the other gateway, and the title's tracker is one of the brokers.
func BenchmarkRecovery(b *testing.B) {
	running := clustertest.Start(b, cluster.Options{})
	for index := range uploaderCount {
		startViewer(b, running, 0, fmt.Sprint("uploader-", index), 5000, client.Handlers{})
	}
	replies := make(chan int, 1)
	joiner := startViewer(b, running, 1, "joiner", 0, client.Handlers{Peers: func(candidates []client.Candidate) { replies <- len(candidates) }})
	measure := func(fault func(config.Identity) error, node config.Identity) (outage time.Duration) {
		start := time.Now()
		testutil.RequireNoError(b, fault(node))
		for failed := false; failed || time.Since(start) < recoveryWindow; time.Sleep(100 * time.Millisecond) {
			sentAt := time.Now()
			joiner.FindPeers(candidateCount)
			isShort := <-replies < candidateCount
			if failed || isShort || time.Since(sentAt) > 200*time.Millisecond {
				outage = time.Since(start)
			}
			failed = isShort
		}
		return outage
	}
	measure(func(config.Identity) error { return nil }, cluster.Gateway(1))
	for name, faults := range map[string][2]func(config.Identity) error{"kill": {running.Kill, running.Restart}, "pause": {running.Pause, running.Resume}} {
		var longest [2]time.Duration
		for _, broker := range running.Config.Brokers {
			for index, fault := range faults {
				longest[index] = max(longest[index], measure(fault, cluster.Broker(broker.ID)))
			}
		}
		b.ReportMetric(longest[0].Seconds(), "broker-"+name+"-s")
		b.ReportMetric(longest[1].Seconds(), "return-after-"+name+"-s")
	}
	testutil.RequireNoError(b, running.Kill(cluster.Gateway(1)))
	b.ReportMetric(measure(running.Restart, cluster.Gateway(1)).Seconds(), "gateway-restart-s")
	b.ReportMetric(0, "ns/op")
}
