package broker

import (
	"context"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// SetBroker implements admin.Backend. The address enters the settings first, so
// that every service can reach the broker before it hosts a replica.
func (b *broker) SetBroker(ctx context.Context, id uint16, change admin.BrokerChange) *protocol.Error {
	settings, failure := b.GetSettings(ctx)
	if failure != nil {
		return failure
	}
	others := removeBrokerAddress(settings.Brokers, id)
	address := wire.BrokerAddress{ID: id, Address: change.Address}
	if change.Address == "" && len(others) == len(settings.Brokers) {
		return protocol.Errorf(protocol.CodeInvalidArgument, "broker %d is not known, so it needs an address", id)
	}
	if change.Address != "" && (settings.Revision == 0 || !slices.Contains(settings.Brokers, address)) {
		settings.Brokers = append(others, address)
		if _, failure := b.ReplaceSettings(ctx, *settings); failure != nil {
			return failure
		}
	}
	member := replica.Member{ID: replica.NodeID(id), Zone: change.Zone, Spare: change.Spare, Draining: change.Draining}
	return b.changeOnBroker(ctx, uint16(b.node.Leader(settingsShard)), "SetMember", member)
}

// RemoveBroker implements admin.Backend.
func (b *broker) RemoveBroker(ctx context.Context, id uint16) *protocol.Error {
	if findMember(b.node.Status().Members, id) != nil {
		if failure := b.changeOnBroker(ctx, uint16(b.node.Leader(settingsShard)), "RemoveMember", id); failure != nil {
			return failure
		}
	}
	settings, failure := b.GetSettings(ctx)
	if failure != nil {
		return failure
	}
	if others := removeBrokerAddress(settings.Brokers, id); len(others) < len(settings.Brokers) {
		settings.Brokers = others
		_, failure = b.ReplaceSettings(ctx, *settings)
	}
	return failure
}

func removeBrokerAddress(brokers []wire.BrokerAddress, id uint16) []wire.BrokerAddress {
	return slices.DeleteFunc(slices.Clone(brokers), func(broker wire.BrokerAddress) bool { return broker.ID == id })
}

// OverrideShard implements admin.Backend.
func (b *broker) OverrideShard(ctx context.Context, override admin.Override) (*admin.OverrideResult, *protocol.Error) {
	answers := b.describeBrokers(ctx)
	status := buildShardStatus(answers, override.Shard)
	if status.Serving {
		return nil, protocol.Errorf(protocol.CodeConflict, "shard %d is served by broker %d and needs no override", override.Shard, status.Leader)
	}
	if !slices.ContainsFunc(status.Replicas, func(r admin.ReplicaStatus) bool {
		return r.Broker == override.Broker && r.Role != roleUnreachable && r.Role != roleAbsent
	}) {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "broker %d is unreachable or has no replica of shard %d", override.Broker, override.Shard)
	}
	var newest uint16
	for _, answer := range answers {
		if answer.result.findGroup(override.Shard) != nil {
			newest = max(newest, answer.result.Ledgers[override.Shard].Generation)
		}
		for _, other := range answer.result.Ledgers {
			newest = max(newest, other.PeerGenerations[override.Shard])
		}
	}
	if newest == math.MaxUint16 {
		return nil, protocol.Errorf(protocol.CodeOverflow, "shard %d has reached generation %d", override.Shard, newest)
	}
	start := GenerationStart{Shard: override.Shard, Generation: newest + 1}
	if failure := b.changeOnBroker(ctx, override.Broker, "Override", start); failure != nil {
		return nil, failure
	}
	return &admin.OverrideResult{Generation: start.Generation}, nil
}

// changeOnBroker calls a Control method that changes the cluster.
func (b *broker) changeOnBroker(ctx context.Context, id uint16, method string, argument any) *protocol.Error {
	for _, node := range b.listBrokers() {
		if node.ID != id {
			continue
		}
		failure := new(protocol.Error)
		if err := b.callBroker(ctx, node, method, argument, failure); err != nil {
			return protocol.Errorf(protocol.CodeUnknown, "%s on broker %d: %v", method, id, err)
		}
		if failure.Reason == protocol.CodeOK {
			return nil
		}
		return failure
	}
	return protocol.Errorf(protocol.CodeUnavailable, "shard %d has no known leader", settingsShard)
}
