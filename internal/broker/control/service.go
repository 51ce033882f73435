// Package control is the control plane of a broker: the backend of the admin API, the calls
// between brokers and from gateways, and the maintenance of files. No payment passes through it.
package control

import (
	"context"
	"log/slog"
	"net"
	"sync"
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

// Service connects the parts of the control plane. The handler of a call from another
// process receives it, and selects the part that answers.
type Service struct {
	Options

	auditor    *auditor
	members    *memberDirectory
	local      *localShards
	time       *timeSource
	gateways   *gatewayRegistry
	erasures   *erasurePurger
	poller     *memberPoller
	files      *fileRepairer
	references *referenceIndex
	feed       *feedReader
	history    *historyReader
	editor     *settingsEditor
	status     *statusReporter
}

// NewService loads the state of the control plane from options.DataDirectory.
func NewService(options Options) (*Service, error) {
	c := &Service{Options: options}
	c.members = &memberDirectory{brokerID: c.BrokerID, network: c.Network, node: c.Node, settings: c.Settings}
	c.local = &localShards{brokerID: c.BrokerID, node: c.Node, shards: c.Shards}
	c.auditor = &auditor{logger: c.Logger, shards: c.Shards, members: c.members, lastTimes: newAuditGauge()}
	c.time = &timeSource{brokerID: c.BrokerID, clock: c.Clock, shards: c.Shards}
	c.gateways = &gatewayRegistry{cluster: c.Cluster, logger: c.Logger, settings: c.Settings}
	c.erasures = &erasurePurger{
		dataDirectory: c.DataDirectory, logger: c.Logger, node: c.Node, shards: c.Shards, local: c.local,
	}
	c.poller = &memberPoller{
		brokerID: c.BrokerID, clock: c.Clock, cluster: c.Cluster, hasGateway: c.HasGateway, logger: c.Logger,
		node: c.Node, shards: c.Shards, erasures: c.erasures, members: c.members, clockOffset: newClockOffsetGauge(),
	}
	c.files = &fileRepairer{
		brokerID: c.BrokerID, cluster: c.Cluster, logger: c.Logger, node: c.Node, settings: c.Settings,
		shards: c.Shards, local: c.local, members: c.members,
	}
	c.references = &referenceIndex{
		brokerID: c.BrokerID, logger: c.Logger, node: c.Node, shards: c.Shards, members: c.members,
	}
	c.feed = &feedReader{logger: c.Logger, shards: c.Shards, local: c.local, members: c.members}
	c.history = &historyReader{
		brokerID: c.BrokerID, cluster: c.Cluster, shards: c.Shards, local: c.local, members: c.members,
	}
	c.editor = &settingsEditor{
		brokerID: c.BrokerID, cluster: c.Cluster, settings: c.Settings, shards: c.Shards, gateways: c.gateways,
		members: c.members,
	}
	c.status = &statusReporter{
		cluster: c.Cluster, network: c.Network, router: c.Router, settings: c.Settings, shards: c.Shards,
		local: c.local, members: c.members, poller: c.poller,
	}
	c.erasures.progress.load(c.DataDirectory, len(c.Shards))
	return c, c.gateways.open(c.DataDirectory)
}

// AdminBackend implements adminserver.Backend, with the exported methods of its parts.
type AdminBackend struct {
	*auditor
	*billingReader
	*feedReader
	*gatewayRemover
	*historyReader
	*localShards
	*membershipEditor
	*referenceIndex
	*settingsEditor
	*statusReporter
	*suspectLister
	*timeSource
}

// NewAdminBackend returns the backend of the admin API.
func (c *Service) NewAdminBackend() *AdminBackend {
	return &AdminBackend{
		auditor:          c.auditor,
		billingReader:    &billingReader{cluster: c.Cluster, members: c.members},
		feedReader:       c.feed,
		gatewayRemover:   &gatewayRemover{brokerID: c.BrokerID, members: c.members, status: c.status},
		historyReader:    c.history,
		localShards:      c.local,
		membershipEditor: &membershipEditor{cluster: c.Cluster, editor: c.editor, members: c.members},
		referenceIndex:   c.references,
		settingsEditor:   c.editor,
		statusReporter:   c.status,
		suspectLister:    &suspectLister{settings: c.Settings, members: c.members},
		timeSource:       c.time,
	}
}

// Run performs the background work until ctx ends.
func (c *Service) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	for _, run := range []func(context.Context){
		c.gateways.run, c.poller.followMembers, c.poller.followGateways, c.erasures.followErasures,
		c.feed.flushSpools, c.files.maintainHistory, c.references.maintainIndex, c.auditor.runScheduledAudits,
	} {
		goroutines.Go(func() { run(ctx) })
	}
	goroutines.Wait()
}

// GetSupportedVersion returns the highest ledger version that every member is known to support.
func (c *Service) GetSupportedVersion() uint16 { return c.poller.getSupportedVersion() }

// ServeHeartbeats serves registry.Protocol to the gateway with gatewayID.
func (c *Service) ServeHeartbeats(ctx context.Context, stream net.Conn, gatewayID uint16) {
	c.gateways.ServeHeartbeats(ctx, stream, gatewayID, c.gateways)
}

// Collectors returns the metrics of the clock, the files and the audit. Their names have no prefix.
func (c *Service) Collectors() []prometheus.Collector {
	return []prometheus.Collector{c.poller.clockOffset, c.local.newHistoryGauge(), c.references.newBacklogGauge(), c.auditor.lastTimes}
}
