// Package cluster runs a complete cluster on loopback, with one process for
// each broker, gateway, origin and STUN server, and injects faults into it.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/broker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
)

// Origin is the identity of the origin process.
var Origin = config.Identity{Role: config.RoleOrigin, ID: 1}

// STUN is the identity of the STUN server's process.
var STUN = config.Identity{Role: config.RoleSTUN, ID: 1}

// Broker returns the identity of the broker with the given ID.
func Broker(id uint16) config.Identity { return config.Identity{Role: config.RoleBroker, ID: id} }

// Gateway returns the identity of the gateway with the given ID.
func Gateway(id uint16) config.Identity { return config.Identity{Role: config.RoleGateway, ID: id} }

// Options configure Start.
type Options struct {
	// Directory is the cluster directory. If it holds a cluster, Start reuses
	// it and ignores BrokerCount, GatewayCount, HasSTUN and Configure. If empty, Start
	// uses a temporary directory that Stop removes.
	Directory string
	// Executable is the chunkpay binary. The default is the running program.
	Executable string
	// BrokerCount and GatewayCount default to 3 and 2.
	BrokerCount, GatewayCount int
	// ProcessesPerGateway defaults to 1. The processes of a gateway share its port.
	ProcessesPerGateway int
	// HasSTUN gives a new cluster a STUN server. Release 0.5.0 cannot read the configuration of such a cluster.
	HasSTUN bool
	// Partitionable routes connections to brokers through a proxy in this
	// process, which Isolate and Block need.
	Partitionable bool
	// Configure changes the settings of a new cluster.
	Configure func(*config.Cluster)
	// Initialize, if set, replaces the function [Initialize] for a new cluster.
	Initialize func(settings *config.Cluster, directory string) error
}

// Cluster is a set of running processes. Its methods are safe for concurrent use.
type Cluster struct {
	Config *config.Cluster

	options   Options
	temporary bool
	// locks reserve the directory and the ports until Stop.
	locks   []io.Closer
	network *partitionNetwork

	mutex sync.Mutex
	// processes holds the latest process of each node, which may have exited.
	processes map[config.Identity]*process
	stopped   bool
}

// Start creates the cluster if necessary, starts every process and waits until
// all are ready. The processes outlive ctx; the caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options, processes: map[config.Identity]*process{}}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.options.Executable == "" {
		if c.options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.options.Directory == "" {
		if c.options.Directory, err = os.MkdirTemp("", "chunkpay-"); err != nil {
			return err
		}
		c.temporary = true
	}
	if c.Config, err = config.Load(c.options.Directory); errors.Is(err, fs.ErrNotExist) {
		err = c.create()
	}
	if err != nil {
		return err
	}
	if locked, err := c.tryLock(c.Config.ResolvePath("launcher.lock")); !locked {
		return cmp.Or(err, fmt.Errorf("the cluster in %s is already running", c.options.Directory))
	}
	if c.options.Partitionable {
		c.network = newPartitionNetwork(c.Config.Brokers)
	}
	for _, identity := range c.ListNodes() {
		if err := c.Restart(identity); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx, c.ListNodes()...)
}

func (c *Cluster) create() error {
	brokerCount, gatewayCount := cmp.Or(c.options.BrokerCount, 3), cmp.Or(c.options.GatewayCount, 2)
	addresses, err := c.ReserveAddresses(3 + 2*brokerCount + 2*gatewayCount)
	if err != nil {
		return err
	}
	settings := config.NewCluster()
	settings.Origin.Address = addresses[0]
	if c.options.HasSTUN {
		first, second := netip.MustParseAddrPort(addresses[1]), netip.MustParseAddrPort(addresses[2])
		settings.STUN = config.STUN{Host: first.Addr().String(), Ports: []uint16{first.Port(), second.Port()}}
	}
	for pair := range slices.Chunk(addresses[3:], 2) {
		nodes := &settings.Brokers
		if len(settings.Brokers) == brokerCount {
			nodes = &settings.Gateways
		}
		*nodes = append(*nodes, config.Node{ID: uint16(len(*nodes) + 1), Address: pair[0], AdminAddress: pair[1]})
	}
	if c.options.Configure != nil {
		c.options.Configure(settings)
	}
	initialize := c.options.Initialize
	if initialize == nil {
		initialize = Initialize
	}
	if err := initialize(settings, c.options.Directory); err != nil {
		return err
	}
	c.Config, err = config.Load(c.options.Directory)
	return err
}

// Initialize writes the configuration and keys of a new cluster to directory,
// and formats the disk directory of each broker.
func Initialize(settings *config.Cluster, directory string) error {
	settings.RecordFounders()
	if err := authority.CreateCluster(settings, directory); err != nil {
		return err
	}
	for _, founder := range settings.Broker.Founders {
		if err := broker.Format(settings, founder.ID); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) tryLock(path string) (bool, error) {
	lock := flock.New(path)
	locked, err := lock.TryLock()
	if locked {
		c.holdUntilStop(lock)
	}
	return locked, err
}

func (c *Cluster) holdUntilStop(lock io.Closer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.locks = append(c.locks, lock)
}

// ListNodes returns the brokers, then the gateways, then the origin and any STUN server.
func (c *Cluster) ListNodes() []config.Identity {
	nodes := slices.Concat(c.ListRole(config.RoleBroker), c.ListRole(config.RoleGateway), []config.Identity{Origin})
	if c.Config.STUN.Host != "" {
		nodes = append(nodes, STUN)
	}
	return nodes
}

// ListRole returns the nodes of one role.
func (c *Cluster) ListRole(role config.Role) []config.Identity {
	var identities []config.Identity
	for _, node := range c.Config.Nodes(role) {
		identities = append(identities, config.Identity{Role: role, ID: node.ID})
	}
	return identities
}

// Stop ends every process cleanly, gateways before brokers. It reports the
// processes that had crashed or that did not stop in time.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return nil
	}
	c.stopped = true
	var errs []error
	for _, stopBrokers := range []bool{false, true} {
		var group errgroup.Group
		for identity, process := range c.processes {
			if (identity.Role == config.RoleBroker) == stopBrokers {
				group.Go(process.terminate)
			}
		}
		errs = append(errs, group.Wait())
	}
	if c.network != nil {
		c.network.close()
	}
	for _, lock := range c.locks {
		errs = append(errs, lock.Close())
	}
	if c.temporary && c.Config != nil {
		for _, node := range c.Config.Brokers {
			errs = append(errs, broker.RemoveRuntimeRecord(c.Config, node.ID))
		}
	}
	if c.temporary {
		errs = append(errs, os.RemoveAll(c.options.Directory))
	}
	return errors.Join(errs...)
}
