package harness

import (
	"context"
	"net"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
)

// dialService opens every connection from a viewer to the service.
func (g *generator) dialService(ctx context.Context, _, address string) (net.Conn, error) {
	dialer := client.NewTCPDialer()
	spreadSourceAddress(dialer, address)
	return g.segments.Dial(ctx, dialer, address)
}

// sampleSegments records the segments that viewers have sent, in each scrapeSeconds from start.
func (g *generator) sampleSegments(ctx context.Context, start time.Time) {
	secondCount := g.Workload.SecondCount()
	for second := 0; network.CanCountSegments && second < secondCount+scrapeSeconds; second += scrapeSeconds {
		boundary := start.Add(time.Duration(min(second, secondCount)) * time.Second)
		if sleep.Until(ctx, boundary) != nil {
			return
		}
		g.Recorder.AddCountAt(boundary.Add(-time.Second), measure.ViewerPackets, g.segments.TakeCount())
	}
}
