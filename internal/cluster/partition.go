package cluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/novellastream/chunkpay/internal/config"
)

var errNotPartitionable = errors.New("the cluster was started without Options.Partitionable")

// link is the direction of traffic from one node to another.
type link struct{ source, destination config.Identity }

// partitionNetwork relays each node's connections to brokers. A blocked link
// holds its bytes back, as TCP does while packets are lost, and delivers them
// late when it heals.
type partitionNetwork struct {
	brokersByAddress map[string]config.Identity

	mutex   sync.Mutex
	changed *sync.Cond
	blocked map[link]bool
	proxies map[config.Identity]net.Listener
}

func newPartitionNetwork(brokers []config.Node) *partitionNetwork {
	network := &partitionNetwork{
		brokersByAddress: map[string]config.Identity{},
		blocked:          map[link]bool{},
		proxies:          map[config.Identity]net.Listener{},
	}
	network.changed = sync.NewCond(&network.mutex)
	for _, broker := range brokers {
		network.brokersByAddress[broker.Address] = Broker(broker.ID)
	}
	return network
}

// Block holds back the traffic from source to destination until Heal.
func (c *Cluster) Block(source, destination config.Identity) error {
	if c.network == nil {
		return errNotPartitionable
	}
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.network.blocked[link{source, destination}] = true
	return nil
}

// Isolate blocks the traffic between a node and all other services until Heal.
// Viewers and admin clients still reach the node.
func (c *Cluster) Isolate(identity config.Identity) error {
	for _, other := range c.ListNodes() {
		if other == identity {
			continue
		}
		if err := errors.Join(c.Block(identity, other), c.Block(other, identity)); err != nil {
			return err
		}
	}
	return nil
}

// StartPartitionProxy returns the value of mtls.ProxyVariable for a process that the caller
// starts. Block and Isolate then know that process as source.
func (c *Cluster) StartPartitionProxy(source config.Identity) (string, error) {
	if c.network == nil {
		return "", errNotPartitionable
	}
	return c.network.startProxy(source)
}

// Heal unblocks all traffic from and to a node.
func (c *Cluster) Heal(identity config.Identity) error {
	if c.network == nil {
		return errNotPartitionable
	}
	c.network.unblock(func(l link) bool { return l.source == identity || l.destination == identity })
	return nil
}

func (n *partitionNetwork) unblock(matches func(link) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for blocked := range n.blocked {
		if matches(blocked) {
			delete(n.blocked, blocked)
		}
	}
	n.changed.Broadcast()
}

func (n *partitionNetwork) waitUntilUnblocked(l link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.blocked[l] {
		n.changed.Wait()
	}
}

// close ends the proxies. Relays end by themselves once the nodes have exited.
func (n *partitionNetwork) close() {
	n.unblock(func(link) bool { return true })
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, listener := range n.proxies {
		listener.Close()
	}
}

// startProxy returns the address of the SOCKS5 proxy of source.
func (n *partitionNetwork) startProxy(source config.Identity) (string, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.proxies[source] == nil {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		n.proxies[source] = listener
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				go n.relayConnection(source, connection)
			}
		}()
	}
	return n.proxies[source].Addr().String(), nil
}

func (n *partitionNetwork) relayConnection(source config.Identity, inbound net.Conn) {
	defer inbound.Close()
	address, err := readSOCKSRequest(inbound)
	destination, isBroker := n.brokersByAddress[address]
	if err != nil || !isBroker {
		return
	}
	n.waitUntilUnblocked(link{source, destination})
	outbound, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer outbound.Close()
	if _, err := inbound.Write(socksSuccessReply); err != nil {
		return
	}
	go n.copyBytes(link{destination, source}, outbound, inbound)
	n.copyBytes(link{source, destination}, inbound, outbound)
}

func (n *partitionNetwork) copyBytes(l link, input, output net.Conn) {
	defer output.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, readErr := input.Read(buffer)
		n.waitUntilUnblocked(l)
		if _, err := output.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

// SOCKS5 replies (RFC 1928): no authentication; connected from 0.0.0.0:0.
var (
	socksMethodReply  = []byte{5, 0}
	socksSuccessReply = []byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}
)

// readSOCKSRequest handles what mtls.Network sends: a greeting with one
// method, and a CONNECT request for an IPv4 address.
func readSOCKSRequest(connection net.Conn) (address string, err error) {
	var request [10]byte
	if _, err := io.ReadFull(connection, request[:3]); err != nil {
		return "", err
	}
	if _, err := connection.Write(socksMethodReply); err != nil {
		return "", err
	}
	_, err = io.ReadFull(connection, request[:])
	return fmt.Sprintf("%v:%d", net.IP(request[4:8]), int(request[8])<<8|int(request[9])), err
}
