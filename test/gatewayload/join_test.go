package gatewayload_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// joinsPerSecond is what a gateway receives at the start of a finale.
	joinsPerSecond = 60
	joinDuration   = 20 * time.Second
)

// joinSwarm makes a full handshake, and returns once its first frame has replies.
func (g *target) joinSwarm(ctx context.Context) error {
	frame := encodeFrame(
		&protocol.Hello{Version: protocol.Version, LoginToken: g.issueToken(fmt.Sprint("viewer-", rand.Uint64()))},
		&protocol.Announce{Title: "finale", HeldAhead: 100, SpareKbps: 5000, Transports: 1}, &protocol.IssueTicket{}, &protocol.FindPeers{Count: 12},
	)
	socket, err := g.dial(ctx, 1, 60_000)
	if err != nil {
		return err
	}
	settings := g.tls.Clone()
	settings.ClientSessionCache, settings.DynamicRecordSizingDisabled = tls.NewLRUClientSessionCache(1), true
	connection := tls.Client(socket, settings)
	if err := g.upgrade(connection); err != nil {
		return err
	}
	if _, err := connection.Write(frame); err != nil {
		return err
	}
	replies, err := wsutil.ReadServerBinary(connection)
	if err == nil && protocol.RawMessage(replies).Type() != protocol.TypeWelcome {
		return fmt.Errorf("first reply has type %d, expected a Welcome", protocol.RawMessage(replies).Type())
	}
	return err
}

// BenchmarkJoin measures the CPU time of a join, with the cold caches of a real rate. It
// runs the executables that CHUNKPAY_GATEWAYS lists, separated by commas, side by side.
func BenchmarkJoin(b *testing.B) {
	var targets []*target
	for executable := range strings.SplitSeq(os.Getenv("CHUNKPAY_GATEWAYS"), ",") {
		targets = append(targets, startTarget(b, executable))
	}
	var group sync.WaitGroup
	for index, g := range targets {
		group.Go(func() {
			var joins latencies
			var joiners sync.WaitGroup
			before := testutil.Must(g.process.Times())
			for start := time.Now(); time.Since(start) < joinDuration; time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second) / joinsPerSecond)) {
				joiners.Go(func() { joins.record(func() error { return g.joinSwarm(b.Context()) }) })
			}
			joiners.Wait()
			after := testutil.Must(g.process.Times())
			b.ReportMetric((after.User+after.System-before.User-before.System)*1e6/float64(len(joins.values)), fmt.Sprint("cpu-µs/join-", index))
			b.ReportMetric(joins.computeP99Millis(), fmt.Sprint("join-p99-ms-", index))
		})
	}
	group.Wait()
	b.ReportMetric(0, "ns/op")
}
