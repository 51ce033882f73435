// Package control is the control plane of a broker: the backend of the admin API, the calls
// between brokers and from gateways, and the maintenance of files. No payment passes through it.
package control

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

// Options holds the dependencies of a Service.
type Options struct {
	Cluster       *config.Cluster
	BrokerID      uint16
	DataDirectory string
	Logger        *slog.Logger
	Network       *mtls.Network
	Clock         *clusterclock.Clock
	Settings      *settings.Store
	Shards        []*shardstate.Shard
	Node          *replica.Node
	Tracker       *tracker.Service
	// HasGateway reports whether a gateway can send requests to this broker.
	HasGateway func(now time.Time) bool
	// Router reaches the leaders of all shards, this broker included. It must carry no
	// data of a viewer or a gateway; ReportRouter does that.
	Router, ReportRouter *router.Router
}

// Service implements adminserver.Backend.
type Service struct {
	Options
	// gateways holds the hosts that have registered, for status.
	gateways gatewayRegistry
	// supportsLatestVersion is set once every member is known to support op.LatestVersion.
	supportsLatestVersion atomic.Bool
	// isClockUnconfirmed is true once the broker has led without an agreed time for maxUnconfirmedDuration, until it has one.
	isClockUnconfirmed atomic.Bool
	// otherHasGateway is true if a gateway reached another broker at the last poll of the members.
	otherHasGateway atomic.Bool
	erasures        erasureProgress
	clockOffset     prometheus.Gauge
}

// NewService loads the state of the control plane from options.DataDirectory.
func NewService(options Options) (*Service, error) {
	c := &Service{
		Options:     options,
		clockOffset: prometheus.NewGauge(prometheus.GaugeOpts{Name: "clock_offset_seconds", Help: "Time of the majority of brokers less the local time, or 0 if they agree."}),
	}
	c.erasures.load(c.DataDirectory, len(c.Shards))
	return c, c.gateways.open(c, c.DataDirectory)
}

// Run performs the background work until ctx ends.
func (c *Service) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	for _, run := range []func(context.Context){c.gateways.run, c.followMembers, c.followGateways, c.followErasures, c.flushSpools, c.maintainHistory, c.maintainIndex} {
		goroutines.Go(func() { run(ctx) })
	}
	goroutines.Wait()
}

// ServeHeartbeats serves registry.Protocol to the gateway with gatewayID.
func (c *Service) ServeHeartbeats(ctx context.Context, stream net.Conn, gatewayID uint16) {
	c.gateways.ServeHeartbeats(ctx, stream, gatewayID, &c.gateways)
}

// Collectors returns the metrics of the clock and the files. Their names have no prefix.
func (c *Service) Collectors() []prometheus.Collector {
	return []prometheus.Collector{c.clockOffset, c.newHistoryGauge()}
}
