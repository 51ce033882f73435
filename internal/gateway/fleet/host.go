// Package fleet runs all the gateway processes of one host, on one port.
package fleet

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway"
	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/gateway/freezes"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
)

const (
	// connectionsPerCore is 1.5 times what one core serves at the peak of a finale, which
	// covers the loss of one zone in three.
	connectionsPerCore = 87_000
	// maxProcessesPerCore bounds the processes under a very low open-file limit.
	maxProcessesPerCore = 5
	maxZoneLength       = 63
)

// Options configures RunHost.
type Options struct {
	Cluster  *config.Cluster
	Identity config.Identity
	// Listen and AdminListen, if set, override the addresses in the configuration.
	Listen, AdminListen string
	// Zone names the hosts that can fail together, for monitoring.
	Zone string
	// ProcessCount is 0 for the default: one process for a listed gateway, and as
	// many as the host can use for a gateway of the pool.
	ProcessCount int
	// WorkerCommand is a command line that calls RunWorker with the same options, and with
	// the index that is appended to it.
	WorkerCommand []string
}

// computeProcessCount returns the number of single-threaded processes whose
// connections keep coreCount cores busy.
func computeProcessCount(coreCount, connectionLimit int) int {
	count := (coreCount*connectionsPerCore + connectionLimit - 1) / connectionLimit
	return min(max(count, coreCount), coreCount*maxProcessesPerCore, acceptors.MaxProcessCount)
}

// resolveDefaults fills the addresses and the process count in.
func (o *Options) resolveDefaults() error {
	node, err := o.Cluster.FindNode(o.Identity)
	if err != nil {
		return err
	}
	o.Listen, o.AdminListen = cmp.Or(o.Listen, node.ListenAddress()), cmp.Or(o.AdminListen, node.AdminListenAddress())
	if len(o.Zone) > maxZoneLength {
		return fmt.Errorf("the zone has %d bytes, maximum %d", len(o.Zone), maxZoneLength)
	}
	if o.ProcessCount < 0 || o.ProcessCount > acceptors.MaxProcessCount {
		return fmt.Errorf("the process count is %d, expected 1 to %d", o.ProcessCount, acceptors.MaxProcessCount)
	}
	if o.ProcessCount == 0 && o.Identity == config.PoolIdentity && runtime.GOOS == "linux" {
		connectionLimit, err := conn.FindConnectionLimit(&o.Cluster.Gateway)
		o.ProcessCount = computeProcessCount(runtime.GOMAXPROCS(0), max(connectionLimit, 1))
		return err
	}
	o.ProcessCount = max(o.ProcessCount, 1)
	return nil
}

// RunHost serves until ctx ends, and then drains. A single gateway runs in this
// process, and several run in child processes.
func RunHost(ctx context.Context, options Options) error {
	if err := options.resolveDefaults(); err != nil {
		return err
	}
	if options.ProcessCount == 1 {
		// This may restart the program, so it comes before any socket.
		if err := gateway.TuneRuntime(&options.Cluster.Gateway); err != nil {
			return err
		}
	}
	network, err := mtls.LoadNetwork(options.Cluster, options.Identity)
	if err != nil {
		return err
	}
	listener, err := conn.Listen(ctx, options.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	adminListener, err := net.Listen("tcp", options.AdminListen)
	if err != nil {
		return err
	}
	defer adminListener.Close()
	// Heartbeats outlive ctx, so that a host is listed until it has drained.
	registered, deregister := context.WithCancel(context.WithoutCancel(ctx))
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	defer deregister()
	hostName, _ := os.Hostname() // The name is only displayed.
	host := registry.Host{
		Name: hostName, Zone: options.Zone, Address: listener.Addr().String(), AdminAddress: adminListener.Addr().String(), StartedAtMillis: time.Now().UnixMilli(),
	}
	state := hoststate.Open(options.Cluster, options.Identity)
	heartbeats.Go(func() {
		followBrokers(registered, options.Cluster, state, func(ctx context.Context, broker config.Node) {
			registry.SendHeartbeats(ctx, host, state, func(ctx context.Context) (net.Conn, error) { return network.DialBroker(ctx, broker, registry.Protocol) })
		})
	})
	adminListener = tls.NewListener(adminListener, network.AdminServerTLS())
	logger := slog.With("gateway", options.Identity.ID)
	if options.ProcessCount > 1 {
		return superviseWorkers(ctx, options, state, listener, adminListener, logger)
	}
	return gateway.Run(ctx, gateway.Options{
		Cluster: options.Cluster, Identity: options.Identity, Listener: listener, AdminListener: adminListener, Logger: logger,
	})
}

// RunWorker is one child process of RunHost. It writes its own admin address, on
// loopback, to output. It drains when input ends, so it never outlives its parent.
// The lists of frozen accounts follow on the output of one process, and on the input of the others.
func RunWorker(ctx context.Context, options Options, index int, input io.Reader, output io.Writer) error {
	if err := gateway.TuneRuntime(&options.Cluster.Gateway); err != nil {
		return err
	}
	member, err := acceptors.Join(index)
	if err != nil {
		return err
	}
	adminListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer adminListener.Close()
	if _, err := fmt.Fprintln(output, adminListener.Addr()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	frozenLists, receivesLists := freezes.NewTable(options.Cluster.ShardCount), index != pollingWorkerIndex
	go func() {
		_ = frozenLists.ReceiveLists(input) // Any end of the input has the same meaning.
		cancel()
	}()
	if !receivesLists {
		go func() { _ = frozenLists.SendLists(ctx, output) }() // It fails only if the parent has ended.
	}
	return gateway.Run(ctx, gateway.Options{
		Cluster: options.Cluster, Identity: options.Identity, Listener: member,
		AdminListener: adminListener, Logger: slog.With("gateway", options.Identity.ID, "pid", os.Getpid()),
		FrozenLists: frozenLists, ReceivesFrozenLists: receivesLists,
	})
}
