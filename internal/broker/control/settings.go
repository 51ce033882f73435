package control

import (
	"context"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/protocol"
)

// settingsEditor reads the settings, and checks each change against the state of the brokers.
type settingsEditor struct {
	brokerID uint16
	cluster  *config.Cluster
	settings *settings.Store
	shards   []*shardstate.Shard
	gateways *gatewayRegistry
	members  *memberDirectory
}

// GetSettings implements adminserver.Backend.
func (e *settingsEditor) GetSettings(ctx context.Context) (*admin.Settings, *protocol.Error) {
	current, failure := e.settings.Read(ctx)
	if failure != nil {
		return nil, failure
	}
	settings := current.CloneSettings()
	settings.RolloutLimit = e.findRolloutLimit(settings)
	return settings, nil
}

// ReplaceSettings implements adminserver.Backend.
func (e *settingsEditor) ReplaceSettings(ctx context.Context, next admin.SettingsRequest) (*admin.Settings, *protocol.Error) {
	next.RolloutLimit, next.IsPending = nil, false
	stored, failure := e.settings.Replace(ctx, next, e.gateways.getOrder, e.checkSettingsChange)
	if stored != nil {
		stored.RolloutLimit = e.findRolloutLimit(stored)
	}
	return stored, failure
}

// checkSettingsChange also refuses to omit the address of a member, which no gateway would then dial.
func (e *settingsEditor) checkSettingsChange(ctx context.Context, current, next *admin.Settings) *protocol.Error {
	for _, id := range settings.ListOmittedBrokers(current, next) {
		leader, failure := e.members.readMembers(ctx)
		if failure != nil {
			return failure
		}
		if findMember(leader.Members, id) != nil {
			return protocol.Errorf(protocol.CodeInvalidArgument, "brokers omits broker %d, which is a member; drain and remove it instead", id)
		}
	}
	if current.Price != next.Price || current.Fee != next.Fee || current.QualityPrice != next.QualityPrice || current.Windows != next.Windows {
		if failure := e.checkShardsReachable(ctx); failure != nil {
			return failure
		}
	}
	if failure := e.checkLeaderZones(ctx, current, next); failure != nil {
		return failure
	}
	return e.checkKeyChange(ctx, current, next)
}

// checkLeaderZones refuses to add a zone that no broker has, which is probably a misspelling.
func (e *settingsEditor) checkLeaderZones(ctx context.Context, current, next *admin.Settings) *protocol.Error {
	if slices.Equal(current.LeaderZones, next.LeaderZones) {
		return nil
	}
	leader, failure := e.members.readMembers(ctx)
	if failure != nil {
		return failure
	}
	var zones []string
	for _, member := range leader.Members {
		zones = append(zones, member.Zone)
	}
	slices.Sort(zones)
	for _, zone := range next.LeaderZones {
		if !slices.Contains(zones, zone) {
			return protocol.Errorf(protocol.CodeInvalidArgument, "no broker is in the leader zone %q; the brokers' zones are %q", zone, slices.Compact(zones))
		}
	}
	return nil
}

// checkShardsReachable refuses a change that could not be acknowledged, before it takes effect on some of the shards.
func (e *settingsEditor) checkShardsReachable(ctx context.Context) *protocol.Error {
	answers := e.members.describeBrokers(ctx)
	for shard := range e.cluster.ShardCount {
		status := buildShardStatus(answers, shard)
		reachable := slices.DeleteFunc(status.Replicas, func(replica admin.ReplicaStatus) bool { return replica.Role == roleUnreachable })
		if status.Leader == 0 && 2*len(reachable) <= e.cluster.ReplicaCount {
			return protocol.Errorf(protocol.CodeConflict, "prices and windows cannot change while broker %d reaches only %d replicas of shard %d, and not its leader", e.brokerID, len(reachable), shard)
		}
	}
	return nil
}

// GetRolloutOrder returns the latest signed order that this broker has verified.
func (e *settingsEditor) GetRolloutOrder() auth.RolloutOrder { return e.gateways.getOrder() }

// findRolloutLimit also covers the order that the settings hold, whose admin key may be retired.
func (e *settingsEditor) findRolloutLimit(settings *admin.Settings) *uint8 {
	stored := e.settings.GetActive().Order
	switch {
	case stored.IssuedAtMillis <= e.gateways.getOrder().IssuedAtMillis:
		return e.gateways.findRolloutLimit(settings)
	case stored.IssuedAtMillis > settings.RolloutSetAtMillis && stored.MaxPercent < settings.RolloutPercent:
		return &stored.MaxPercent
	}
	return nil
}

var listSealRangesMethod = defineControlMethod("ListSealRanges", func(_ context.Context, c *Service, _ struct{}) map[uint16]ledger.SealRange {
	var mutex sync.Mutex
	var reads sync.WaitGroup
	ranges := map[uint16]ledger.SealRange{}
	for _, s := range c.Shards {
		reads.Go(func() {
			// It fails for the shards that another broker leads.
			_ = c.local.readLinearizably(s.ID, func(state *ledger.Shard) {
				mutex.Lock()
				defer mutex.Unlock()
				ranges[s.ID] = state.ReadSealRange()
			})
		})
	}
	reads.Wait()
	return ranges
})

// ReadSealRange returns the range of each shard.
func (e *settingsEditor) ReadSealRange(ctx context.Context) ([]ledger.SealRange, *protocol.Error) {
	ranges, isRead := make([]ledger.SealRange, len(e.shards)), make([]bool, len(e.shards))
	for _, answer := range listSealRangesMethod.callEach(ctx, e.members, e.members.listMembers(), struct{}{}) {
		for shard, next := range answer.result {
			ranges[shard], isRead[shard] = next, true
		}
	}
	if shard := slices.Index(isRead, false); shard >= 0 {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "no upgraded leader of shard %d reports which chains are sealed", shard)
	}
	return ranges, nil
}

// checkKeyChange refuses a key that a broker lacks, and the use of a key that
// viewers have not been told about.
func (e *settingsEditor) checkKeyChange(ctx context.Context, current, next *admin.Settings) *protocol.Error {
	if !current.HasKey(next.KeyID) {
		return protocol.Errorf(protocol.CodeInvalidArgument, "key_id %d must be in public_keys of an earlier revision", next.KeyID)
	}
	for _, key := range next.PublicKeys {
		if containsKey(current.PublicKeys, key) {
			continue
		}
		for _, answer := range e.members.describeBrokers(ctx) {
			if answer.err != nil {
				return protocol.Errorf(protocol.CodeUnavailable, "keys of broker %d cannot be checked: %v", answer.node.ID, answer.err)
			}
			if !containsKey(answer.result.PublicKeys, key) {
				return protocol.Errorf(protocol.CodeInvalidArgument, "key %d is not installed on broker %d", key.ID, answer.node.ID)
			}
		}
	}
	return nil
}

func containsKey(keys []protocol.PublicKey, expected protocol.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key protocol.PublicKey) bool { return key.ID == expected.ID && key.Key.Equal(expected.Key) })
}
