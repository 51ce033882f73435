package router

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/base/reload"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// Connect starts a Router for the brokers of cluster, over the mutual TLS of
// network. It sets ShardCount, Addresses, Window and Dial of options, and follows
// the brokers that are later added to or removed from the metadata.
func Connect(cluster *config.Cluster, network *mtls.Network, options Options) *Router {
	// brokerIDs maps each address to the ID that its certificate must name.
	var brokerIDs sync.Map
	options.ShardCount, options.Addresses = cluster.ShardCount, nil
	options.Window = cluster.Broker.BatchWindow
	for _, broker := range cluster.Brokers {
		brokerIDs.Store(broker.Address, broker.ID)
		options.Addresses = append(options.Addresses, broker.Address)
	}
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		id, _ := brokerIDs.Load(address)
		return network.DialBroker(ctx, config.Node{ID: id.(uint16), Address: address}, wire.BatchProtocol)
	}
	// listed is the configuration whose addresses take precedence. followBrokers and followRestore run under Router.metadataMutex.
	var listed atomic.Pointer[config.Cluster]
	listed.Store(cluster)
	listedRestore := cluster.Restore
	options.resolveBroker = func(broker wire.BrokerAddress) config.Node { return ResolveBroker(listed.Load(), broker) }
	options.followBrokers = func(r *Router, brokers []wire.BrokerAddress) {
		network.SetBrokerAddresses(brokers)
		var addresses []string
		for _, broker := range brokers {
			node := options.resolveBroker(broker)
			brokerIDs.Store(node.Address, node.ID)
			addresses = append(addresses, node.Address)
		}
		if len(addresses) > 0 {
			r.SetAddresses(addresses)
		}
	}
	if current := FollowConfiguration(cluster, network.Identity); current != nil {
		options.followRestore = func(r *Router) {
			loaded := current.Peek()
			if loaded.Restore != listedRestore {
				// A restore may have moved every broker, and then none of the known ones can tell the new addresses.
				var brokers []wire.BrokerAddress
				for _, node := range loaded.Brokers {
					brokers = append(brokers, wire.BrokerAddress{ID: node.ID, Address: node.Address})
				}
				listed.Store(loaded)
				listedRestore = loaded.Restore
				options.followBrokers(r, brokers)
			}
		}
	}
	return New(options)
}

// ResolveBroker returns the node that r, which must come from Connect, dials for broker.
func (r *Router) ResolveBroker(broker wire.BrokerAddress) config.Node {
	return r.options.resolveBroker(broker)
}

// FollowConfiguration returns the configuration file of a gateway, the only node that keeps running
// through a restore. It returns nil for a broker, or if cluster has no readable file.
func FollowConfiguration(cluster *config.Cluster, identity config.Identity) *reload.Value[*config.Cluster] {
	if identity.Role != config.RoleGateway {
		return nil
	}
	current, _ := cluster.Follow() // It is nil after an error.
	return current
}

// ResolveBroker returns the node to dial for broker. The configuration file
// takes precedence, so an operator can move brokers while no shard serves.
// If that address fails, mtls.Network dials the replicated one.
func ResolveBroker(cluster *config.Cluster, broker wire.BrokerAddress) config.Node {
	if node, err := cluster.FindNode(config.Identity{Role: config.RoleBroker, ID: broker.ID}); err == nil {
		return node
	}
	return config.Node{ID: broker.ID, Address: broker.Address}
}
