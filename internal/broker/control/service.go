// Package control is the control plane of a broker: the backend of the admin API, the calls
// between brokers and from gateways, and the maintenance of files. No payment passes through it.
package control

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/broker/clusterclock"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/replica"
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
	erasures              erasureProgress
	clockOffset           prometheus.Gauge
}

// NewService loads the state of the control plane from options.DataDirectory.
func NewService(options Options) (*Service, error) {
	b := &Service{
		Options:     options,
		clockOffset: prometheus.NewGauge(prometheus.GaugeOpts{Name: "clock_offset_seconds", Help: "Time of the majority of brokers less the local time, or 0 if they agree."}),
	}
	b.erasures.load(b.DataDirectory, len(b.Shards))
	return b, b.gateways.open(b, b.DataDirectory)
}

// Run performs the background work until ctx ends.
func (b *Service) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	for _, run := range []func(context.Context){b.gateways.run, b.followMembers, b.followErasures, b.publishFrozenAccounts, b.flushSpools, b.maintainHistory, b.maintainIndex} {
		goroutines.Go(func() { run(ctx) })
	}
	goroutines.Wait()
}

// ServeHeartbeats serves registry.Protocol to the gateway with gatewayID.
func (b *Service) ServeHeartbeats(ctx context.Context, stream net.Conn, gatewayID uint16) {
	b.gateways.ServeHeartbeats(ctx, stream, gatewayID, &b.gateways)
}

// Collectors returns the metrics of the clock and the files. Their names have no prefix.
func (b *Service) Collectors() []prometheus.Collector {
	return []prometheus.Collector{b.clockOffset, b.newHistoryGauge()}
}
