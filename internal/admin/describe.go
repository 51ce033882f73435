package admin

import (
	"slices"

	"github.com/novellastream/chunkpay/protocol"
)

// DescribeState returns the state of the broker for display.
func (b BrokerStatus) DescribeState() string {
	switch {
	case !b.Reachable:
		return "unreachable: " + b.Error
	case b.Draining:
		return "draining"
	case b.Spare:
		return "spare"
	}
	return "up"
}

// FindBroker returns the status of the member with the given ID.
func (s *Status) FindBroker(id uint16) (BrokerStatus, error) {
	index := slices.IndexFunc(s.Brokers, func(broker BrokerStatus) bool { return broker.ID == id })
	if index < 0 {
		return BrokerStatus{}, protocol.Errorf(protocol.CodeNotFound, "broker %d is not a member of the cluster", id)
	}
	return s.Brokers[index], nil
}
