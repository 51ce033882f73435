package hub

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// discardingLink drops the frames that it is given.
type discardingLink struct{ fakeViewer }

func (*discardingLink) sendFrame([]byte) bool { return true }

// BenchmarkPeriodicFrame passes an announcement and a redemption through the hub, and the reply back.
func BenchmarkPeriodicFrame(b *testing.B) {
	settings := &config.NewCluster().Gateway
	settings.SwarmMessages.Burst, settings.LedgerRequests.Burst = 1<<28, 1<<28
	h := New(Options{Settings: settings, ShardCount: 16, Metrics: telemetry.NewMetrics(prometheus.NewRegistry()), VerifyLogin: verifyTestLogin})
	submittedCount := 0
	h.SubmitRequest = func(uint16, payword.AccountID, protocol.RawMessage, uint64) *protocol.Error {
		submittedCount++
		return nil
	}
	h.ScheduleFlush = h.FlushOutput
	v, tracker := new(viewer), new(fakeChannel)
	h.ApplyMetadata(gatewaytest.NewMetadata(1, 100))
	h.AddTracker(tracker)
	h.Update(func() {
		h.addViewer(v, new(discardingLink))
	})
	h.logins.completeHello(v, 1, "alice")
	frame := gatewaytest.BuildFrame(gatewaytest.NewAnnounce("finale"), &protocol.Redeem{Redemptions: make([]payword.Redemption, 3)})
	replies := []router.Reply{{Tag: uint64(v.peer), Message: protocol.AppendMessage(nil, 2, new(protocol.Redeemed))}}
	b.ReportAllocs()
	for b.Loop() {
		h.Update(func() { h.receiveFrame(v, frame) })
		h.DeliverReplies(replies)
		tracker.items = tracker.items[:0]
	}
	testutil.RequireEqual(b, "forwarded redemptions", submittedCount, b.N)
}
