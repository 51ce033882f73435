// Package broker runs one broker process. It connects these parts:
//
//	shardstate    the local copy of each shard, to which replicas apply their logs
//	pipeline      batches of requests, from the connection to the signed reply
//	settlement    refunds between shards, and serving time
//	settings      prices, windows, keys and addresses
//	clusterclock  the time on which the brokers agree
//	control       the admin API's backend, calls between brokers, and file maintenance
//	tracker       the matching of viewers
//	fitness       which brokers lead shards and track titles
package broker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/internal/admin/adminserver"
	"github.com/novellastream/chunkpay/internal/base/logwriter"
	"github.com/novellastream/chunkpay/internal/base/sys/utilization"
	"github.com/novellastream/chunkpay/internal/broker/control"
	"github.com/novellastream/chunkpay/internal/broker/fitness"
	"github.com/novellastream/chunkpay/internal/broker/pipeline"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/settlement"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// ALPN names of the services for brokers.
const (
	raftProtocol    = "chunkpay-raft"
	controlProtocol = wire.ControlProtocol
)

// acceptRetryDelay follows a failed accept, such as at the open-file limit.
const acceptRetryDelay = 100 * time.Millisecond

// redirectDelay is how long a broker that has handed its shards over still answers
// not_leader. A batch in transit would otherwise end as unknown.
const redirectDelay = 200 * time.Millisecond

// Options configures Run.
type Options struct {
	Cluster *config.Cluster
	ID      uint16
	// DataDirectory holds the broker's log and snapshots.
	DataDirectory string
	Logger        *slog.Logger
	// LogOutput is as in adminserver.Options.
	LogOutput *logwriter.Writer
	// ReadClock returns the wall time of the host. The default is time.Now.
	ReadClock func() time.Time
	// Network, if not nil, replaces TCP.
	Network Network
	// ObserveShards, if not nil, receives the broker's copies of the shards before any entry is applied.
	ObserveShards func([]*shardstate.Shard)
}

// Network carries the connections of a broker.
type Network interface {
	Listen(network, address string) (net.Listener, error)
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// broker is the state of one broker process.
type broker struct {
	cluster   *config.Cluster
	id        uint16
	logger    *slog.Logger
	logOutput *logwriter.Writer
	network   *mtls.Network
	clock     *clusterclock.Clock

	shards   []*shardstate.Shard
	node     *replica.Node
	pipeline *pipeline.Pipeline
	// router reaches the leaders of all shards, this broker included.
	router        *router.Router
	control       *control.Service
	adminVerifier *auth.Verifier
	exchanger     *auth.Exchanger
	settler       *settlement.Settler
	tracker       *tracker.Service
	fitness       *fitness.Monitor

	settings *settings.Store

	dataDirectory string
	// superseded receives the reason to stop, once the brokers of a later restore have dialed.
	superseded    chan error
	supersedeOnce sync.Once
	witnesses     restoreWitnesses
	refusalLog    rate.Sometimes
}

// Format creates the disk of one of the initial brokers of cluster.
func Format(cluster *config.Cluster, id uint16) error {
	return replica.Format(cluster.DataDirectory(id), replica.NodeID(id), buildLayout(cluster))
}

// RemoveRuntimeRecord removes the tmpfs record of a stopped broker, as a reboot does.
func RemoveRuntimeRecord(cluster *config.Cluster, id uint16) error {
	return replica.RemoveRuntimeRecord(selectRuntimeDirectory(cluster), buildLayout(cluster).ClusterID, replica.NodeID(id))
}

func buildLayout(cluster *config.Cluster) replica.Layout {
	layout := replica.Layout{ClusterID: cluster.HashIdentity(cluster.Restore.ID), GroupCount: int(cluster.ShardCount), ReplicaCount: cluster.ReplicaCount}
	for _, founder := range cluster.Broker.Founders {
		layout.Members = append(layout.Members, replica.Member{ID: replica.NodeID(founder.ID), Zone: founder.Zone, Spare: founder.Spare})
	}
	return layout
}

func selectRuntimeDirectory(cluster *config.Cluster) string {
	switch directory := cluster.Broker.RuntimeDirectory; directory {
	case "":
		return replica.DefaultRuntimeDirectory()
	case "none":
		return ""
	default:
		return directory
	}
}

// Run serves until ctx ends or the disk fails. It then hands its shards over to
// other brokers and answers the requests that it has accepted.
func Run(ctx context.Context, options Options) error {
	b, err := newBroker(options)
	if err != nil {
		return err
	}
	self, err := b.cluster.FindNode(b.network.Identity)
	if err != nil {
		return err
	}
	listen := net.Listen
	if options.Network != nil {
		listen, b.network.Dialer = options.Network.Listen, options.Network
	}
	following, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	if b.exchanger, err = b.cluster.LoadStaffExchanger(following); err != nil {
		return err
	} else if b.exchanger != nil {
		b.exchanger.Provider.ReadClock = b.readTokenClock
	}
	if options.ObserveShards != nil {
		options.ObserveShards(b.shards)
	}
	listener, err := listen("tcp", self.ListenAddress())
	if err != nil {
		return err
	}
	defer listener.Close()
	adminListener, err := listen("tcp", self.AdminListenAddress())
	if err != nil {
		return err
	}
	defer adminListener.Close()

	if err := b.startReplicas(options.DataDirectory); err != nil {
		return explainMismatch(b.cluster, err)
	}
	b.fitness = fitness.NewMonitor(fitness.Options{
		BrokerID: b.id, BatchWindow: b.cluster.Broker.BatchWindow, Logger: b.logger, Settings: b.settings,
		Pipeline: b.pipeline, Node: b.node,
	})
	b.router = router.Connect(b.cluster, b.network, router.Options{
		HelloFlags: wire.HelloPrivileged, Deliver: b.settler.HandleReplies, MaxQueuedBytes: 4 * router.DefaultMaxQueuedBytes, Logger: b.logger,
		OnDelayReport: b.fitness.ReceiveReport,
	})
	defer b.router.Close()
	b.settings.Router, b.settler.Router = b.router, b.router
	// b.router logs the same outages.
	reportRouter := router.Connect(b.cluster, b.network, router.Options{HelloFlags: wire.HelloReports, Logger: slog.New(slog.DiscardHandler)})
	defer reportRouter.Close()
	adminServer, err := b.newControlPlane(options.DataDirectory, reportRouter)
	if err != nil {
		return errors.Join(err, b.node.Close())
	}

	// Connections outlive ctx, because the handover needs them.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	servingAdmin, stopServingAdmin := context.WithCancel(serving)
	var goroutines, adminGoroutine sync.WaitGroup
	adminGoroutine.Go(func() { adminServer.Serve(servingAdmin, adminListener, b.network.AdminServerTLS()) })
	goroutines.Go(func() { b.acceptConnections(serving, listener) })
	goroutines.Go(func() { b.settings.Run(serving, b.pipeline.AcceptGateways) })
	goroutines.Go(func() { b.settler.Run(serving, b.cluster.Broker.BatchWindow) })
	goroutines.Go(func() { b.runTracker(serving) })
	goroutines.Go(func() { b.fitness.Run(serving) })
	goroutines.Go(func() { b.control.Run(serving) })
	b.logger.Info("broker started", "address", self.Address, "admin_address", self.AdminAddress, "data", options.DataDirectory)

	select {
	case <-ctx.Done():
	case <-b.node.Done():
		err = b.node.Err()
	case err = <-b.superseded:
	}
	// Admin requests end first, while the broker still knows the leaders.
	stopServingAdmin()
	adminGoroutine.Wait()
	err = errors.Join(err, b.node.Close())
	b.pipeline.Drain()
	time.Sleep(redirectDelay)
	stopServing()
	goroutines.Wait()
	return err
}

func newBroker(options Options) (*broker, error) {
	cluster := options.Cluster
	b := &broker{cluster: cluster, id: options.ID, logger: options.Logger.With("broker", options.ID), logOutput: options.LogOutput, clock: clusterclock.New(options.ReadClock)}
	b.dataDirectory, b.superseded, b.refusalLog.Interval = options.DataDirectory, make(chan error, 1), refusalLogInterval
	identity := config.Identity{Role: config.RoleBroker, ID: options.ID}
	_, err := cluster.FindNode(identity)
	if err = errors.Join(err, checkDisk(options.DataDirectory)); err != nil {
		return nil, err
	}
	if b.network, err = mtls.LoadNetwork(cluster, identity); err != nil {
		return nil, err
	}
	if b.adminVerifier, err = cluster.LoadAdminVerifier(); err != nil {
		return nil, err
	}
	b.adminVerifier.ReadClock, b.network.ReadClock, b.network.ReadFallbackClock = b.readTokenClock, b.clock.Now, b.clock.ReadLocal
	if b.shards, err = shardstate.OpenAll(cluster, options.DataDirectory, b.logger); err != nil {
		return nil, err
	}
	if b.settings, err = settings.NewStore(settings.Options{
		Cluster: cluster, BrokerID: b.id, Logger: b.logger, Clock: b.clock, Shards: b.shards, OnChange: b.applySettings,
	}); err != nil {
		return nil, err
	}
	b.tracker = newTracker(cluster)
	b.pipeline = pipeline.New(pipeline.Options{
		Cluster: cluster, BrokerID: b.id, Logger: b.logger, Clock: b.clock, Settings: b.settings, Tracker: b.tracker, AdminVerifier: b.adminVerifier,
		GetSupportedVersion: func() uint16 { return b.control.GetSupportedVersion() },
	}, b.shards)
	b.settler = settlement.NewSettler(b.shards, b.pipeline.EnqueueMaintenance, b.logger)
	return b, nil
}

// applySettings follows each change of the active settings.
func (b *broker) applySettings() {
	b.pipeline.BroadcastMetadata()
	b.fitness.UpdateRank()
}

// readTokenClock returns the agreed time or, without one, a time that no local shard has passed.
func (b *broker) readTokenClock() time.Time {
	now, isAgreed := b.clock.Read()
	for index := 0; !isAgreed && index < len(b.shards); index++ {
		now = b.shards[index].Ledger.ClampTime(now)
	}
	return now
}

// newControlPlane sets b.control, and returns the server of its admin API.
func (b *broker) newControlPlane(dataDirectory string, reportRouter *router.Router) (_ *adminserver.Server, err error) {
	if b.control, err = control.NewService(control.Options{
		Cluster: b.cluster, BrokerID: b.id, DataDirectory: dataDirectory, Logger: b.logger, Network: b.network, Clock: b.clock, Settings: b.settings,
		Shards: b.shards, Node: b.node, Tracker: b.tracker, Router: b.router, ReportRouter: reportRouter, HasGateway: b.pipeline.HasGateway,
	}); err != nil {
		return nil, err
	}
	backend := b.control.NewAdminBackend()
	b.settings.GetOrder, b.settings.ReadSealRange = backend.GetRolloutOrder, backend.ReadSealRange
	registry := b.newRegistry()
	registry.MustRegister(b.tracker.Collectors()...)
	return adminserver.New(adminserver.Options{
		Cluster: b.cluster, BrokerID: b.id, Router: b.router, Verifier: b.adminVerifier, Exchanger: b.exchanger,
		Backend: backend, Logger: b.logger, LogOutput: b.logOutput,
		Metrics: &utilization.Gatherer{Processes: registry, CoreCount: availableCoreCount, DataDirectory: dataDirectory},
	})
}

func (b *broker) startReplicas(directory string) (err error) {
	b.node, err = replica.Start(replica.Config{
		ID: replica.NodeID(b.id), Layout: buildLayout(b.cluster), Logger: b.logger,
		Directory: directory, RuntimeDirectory: selectRuntimeDirectory(b.cluster),
		RoundInterval:   b.cluster.Broker.BatchWindow,
		RebuildDelay:    b.cluster.Broker.RebuildDelay,
		NewStateMachine: func(group replica.GroupID) replica.StateMachine { return b.shards[group] },
		Dial: func(ctx context.Context, peer replica.NodeID) (net.Conn, error) {
			return b.dialBroker(ctx, uint16(peer), raftProtocol)
		},
		OnLeaderChange: func(group replica.GroupID, leader replica.NodeID, isHandover bool) {
			b.pipeline.SetServing(uint16(group), uint16(leader) == b.id, isHandover)
		},
	})
	b.pipeline.Node = b.node
	return err
}

func (b *broker) dialBroker(ctx context.Context, id uint16, protocol string) (net.Conn, error) {
	for _, node := range b.settings.ListBrokers() {
		if node.ID == id {
			return b.network.DialBroker(ctx, node, protocol)
		}
	}
	return nil, fmt.Errorf("address of broker %d is not known", id)
}

func (b *broker) acceptConnections(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		raw, err := listener.Accept()
		switch {
		case err == nil:
			handlers.Go(func() { b.serveConnection(ctx, raw) })
		case ctx.Err() != nil:
			return
		default:
			b.logger.Error("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// serveConnection authenticates raw and passes it to the service that it selects.
func (b *broker) serveConnection(ctx context.Context, raw net.Conn) {
	stream, peer, err := b.network.AcceptNode(ctx, raw, wire.BatchProtocol, raftProtocol, controlProtocol, registry.Protocol)
	if refusal, isOtherRestore := errors.AsType[*mtls.OtherRestoreError](err); isOtherRestore {
		b.handleOtherRestore(refusal)
	}
	if err != nil {
		b.logger.Debug("handshake failed", "error", err)
		return
	}
	defer raw.Close()
	isBroker := peer.Role == config.RoleBroker
	protocol := mtls.GetProtocol(stream)
	if protocol == wire.BatchProtocol {
		b.pipeline.ServeBatches(ctx, stream, peer)
		return
	}
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	switch {
	case protocol == raftProtocol && isBroker:
		b.node.ServeConn(stream)
	case protocol == controlProtocol && (isBroker || peer.Role == config.RoleGateway):
		b.control.ServeCall(ctx, stream, isBroker)
	case protocol == registry.Protocol && !isBroker:
		b.control.ServeHeartbeats(ctx, stream, peer.ID)
	default:
		b.logger.Warn("connection refused: the peer may not use the protocol", "peer", peer.String(), "protocol", protocol)
	}
}
