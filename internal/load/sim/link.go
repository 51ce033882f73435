package sim

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// link is one device's access to other viewers and to the origin, which share its downlink. It is
// an internet.Host in a workload with a network, and otherwise an idealLink.
type link interface {
	peer.ReachabilityReporter
	// WaitForRequest returns when the origin begins to answer a request that is sent now.
	WaitForRequest(ctx context.Context) error
	// WaitForResponse returns when size bytes, which the origin began to send at start, have arrived.
	WaitForResponse(ctx context.Context, start time.Time, size int) error
}

func (d *driver) newLink(profile internet.Profile) link {
	if d.internet != nil {
		return &internet.DiscoveringHost{Host: d.internet.NewHost(profile)}
	}
	return &idealLink{
		Transport: d.loopback.transport, pairs: d.options.Pairs, viewerIndex: profile.ViewerIndex,
		downlink: downlink{bitsPerSecond: profile.DownloadMbps * 1e6},
	}
}

// Reachability implements peer.ReachabilityReporter. No NAT explains which ideal links connect.
func (*idealLink) Reachability() protocol.Reachability { return protocol.Reachability{} }

// shapedSource is the origin of one title behind a device's link.
type shapedSource struct {
	// origin supplies the bytes, with no delay.
	origin manifest.Source
	link   link
	// memory supplies the manifest's root, so that starting a viewer does not block.
	// The player waits for that round trip instead.
	memory manifest.Source
	// recordSent receives the size of each of the origin's responses.
	recordSent func(size int)
}

func (s shapedSource) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	if path == manifest.RootPath {
		return s.memory.ReadRange(ctx, path, offset, buffer)
	}
	if err := s.link.WaitForRequest(ctx); err != nil {
		return 0, err
	}
	start := time.Now()
	// A request that has reached the origin is answered in full, even if it is cancelled.
	size, err := s.origin.ReadRange(context.WithoutCancel(ctx), path, offset, buffer)
	s.recordSent(size)
	if err != nil {
		return size, err
	}
	return size, s.link.WaitForResponse(ctx, start, size)
}

// waitForRange takes the time of a request for size bytes, which the caller then reads from origin.
// A large range thus needs no buffer while it is in transit.
func (s shapedSource) waitForRange(ctx context.Context, size int) error {
	if err := s.link.WaitForRequest(ctx); err != nil {
		return err
	}
	s.recordSent(size)
	return s.link.WaitForResponse(ctx, time.Now(), size)
}

// countingTransport counts the offers that are answered, and those of them that connect.
type countingTransport struct {
	peer.ReachabilityReporter
	recorder *measure.Recorder
}

func (t countingTransport) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	offer, connect, err := t.ReachabilityReporter.Offer(ctx)
	if peer.IsSubflowAttempt(ctx) {
		return offer, connect, err
	}
	return offer, func(answer []byte) (peer.Conn, error) {
		answeredAt := time.Now()
		t.recorder.AddCountAt(answeredAt, measure.OffersAnswered, 1)
		conn, err := connect(answer)
		if err == nil {
			t.recorder.AddCountAt(answeredAt, measure.OffersConnected, 1)
		}
		return conn, err
	}, err
}
