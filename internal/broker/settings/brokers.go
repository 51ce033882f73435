package settings

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// maxRemovedBrokerCount keeps the record within op.MaxPayloadSize.
const maxRemovedBrokerCount = 512

func hasBroker(brokers []wire.BrokerAddress, id uint16) bool {
	return slices.ContainsFunc(brokers, func(address wire.BrokerAddress) bool { return address.ID == id })
}

// ListOmittedBrokers returns the IDs of the brokers of listed that other lacks.
func ListOmittedBrokers(listed, other *admin.Settings) (ids []uint16) {
	for _, broker := range listed.Brokers {
		if !hasBroker(other.Brokers, broker.ID) {
			ids = append(ids, broker.ID)
		}
	}
	return ids
}

// recordBrokerChange sets the removals of s, which replaces current, or returns the reason to refuse its brokers.
// reportedIDs is admin.BrokerChange.RemovedIDs.
func (s *storedSettings) recordBrokerChange(current *storedSettings, reportedIDs []uint16) *protocol.Error {
	// A repeat that an earlier release has stored must not block the changes of other settings.
	for index, broker := range s.Brokers {
		if hasBroker(s.Brokers[:index], broker.ID) && !slices.Equal(s.Brokers, current.Brokers) {
			return protocol.Errorf(protocol.CodeInvalidArgument, "brokers has ID %d more than once", broker.ID)
		}
		sharesAddress := func(other wire.BrokerAddress) bool { return other.Address == broker.Address && other.ID != broker.ID }
		if !slices.Contains(current.Brokers, broker) && slices.ContainsFunc(s.Brokers, sharesAddress) {
			return protocol.Errorf(protocol.CodeInvalidArgument, "address %s of broker %d belongs to another broker", broker.Address, broker.ID)
		}
	}
	removedIDs := current.RemovedBrokerIDs
	// Every removal raises the revision.
	if s.HasAllRemovals = current.HasAllRemovals || current.Revision == 0; !s.HasAllRemovals && reportedIDs != nil {
		reportedIDs = slices.DeleteFunc(slices.Clone(reportedIDs), func(id uint16) bool { return hasBroker(current.Brokers, id) || slices.Contains(removedIDs, id) })
		removedIDs, s.HasAllRemovals = slices.Concat(reportedIDs, removedIDs), true
	}
	for _, id := range ListOmittedBrokers(&s.Settings, &current.Settings) {
		if slices.Contains(removedIDs, id) {
			return protocol.Errorf(protocol.CodeConflict, "ID %d has belonged to a removed broker, whose host could still answer for it; choose an ID that has never been used", id)
		} else if !s.HasAllRemovals {
			return protocol.Errorf(protocol.CodeConflict, "ID %d may have belonged to a broker that was removed before the upgrade to 0.5; "+
				"use `chunkpay broker add` of release 0.5 or later, or list those brokers as removed_ids in PUT %s%[1]d", id, admin.PathBrokers)
		}
	}
	removedIDs = slices.Concat(removedIDs, ListOmittedBrokers(&current.Settings, &s.Settings))
	s.RemovedBrokerIDs = removedIDs[max(0, len(removedIDs)-maxRemovedBrokerCount):]
	return nil
}
