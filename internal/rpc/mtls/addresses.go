package mtls

import (
	"sync"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// addressSelector chooses between a broker's address in the configuration file and that in the
// replicated settings. Either may be outdated: the file is read once, and the settings cannot change
// while no shard serves. Only one host has the certificate of a broker ID, so either address is safe.
type addressSelector struct {
	mutex      sync.Mutex
	replicated map[uint16]string
	// prefersReplicated has the brokers whose address in the file has failed last.
	prefersReplicated map[uint16]bool
}

// SetBrokerAddresses gives n the addresses in the replicated settings.
func (n *Network) SetBrokerAddresses(brokers []wire.BrokerAddress) {
	s := n.addresses
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicated = map[uint16]string{}
	for _, broker := range brokers {
		s.replicated[broker.ID] = broker.Address
	}
}

// SelectAddress returns the address of the next dial of broker.
func (n *Network) SelectAddress(broker config.Node) string {
	s := n.addresses
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if address := s.replicated[broker.ID]; address != "" && s.prefersReplicated[broker.ID] {
		return address
	}
	return broker.Address
}

// recordFailure makes the next dial of broker use its other address.
func (s *addressSelector) recordFailure(broker config.Node, address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.prefersReplicated[broker.ID] = address == broker.Address
}
