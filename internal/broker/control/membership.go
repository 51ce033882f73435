package control

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxElectionWait is how long an override waits for a shard that should recover without it.
	maxElectionWait      = 8 * time.Second
	electionPollInterval = 100 * time.Millisecond
)

// readCluster returns what a change of the brokers is decided on.
func (c *Service) readCluster(ctx context.Context) (current *admin.Settings, leader *replica.Status, failure *protocol.Error) {
	if current, failure = c.GetSettings(ctx); failure == nil {
		leader, failure = c.readMembers(ctx)
	}
	return current, leader, failure
}

// PrepareBrokerChange implements adminserver.Backend.
func (c *Service) PrepareBrokerChange(ctx context.Context, id uint16, change *admin.BrokerChange) func() *protocol.Error {
	current, leader, failure := c.readCluster(ctx)
	if failure == nil && change == nil && findMember(leader.Members, id) != nil {
		failure = c.waitUntilFilesAreFetched(ctx, id)
	}
	return func() *protocol.Error {
		if failure != nil {
			return failure
		} else if change == nil {
			return c.removeBroker(ctx, id, current, leader)
		}
		return c.setBroker(ctx, id, *change, current, leader)
	}
}

// setBroker stores the address first, so that every service can reach the broker before it hosts a replica.
func (c *Service) setBroker(ctx context.Context, id uint16, change admin.BrokerChange, current *admin.Settings, leader *replica.Status) *protocol.Error {
	others := removeBrokerAddress(current.Brokers, id)
	address := wire.BrokerAddress{ID: id, Address: change.Address}
	if change.Address == "" && len(others) == len(current.Brokers) {
		return protocol.Errorf(protocol.CodeInvalidArgument, "broker %d is not known, so it needs an address", id)
	}
	member := replica.Member{ID: replica.NodeID(id), Zone: change.Zone, Spare: change.Spare, Draining: change.Draining}
	if err := replica.CheckMember(leader.Members, member, c.Cluster.ReplicaCount); err != nil {
		return protocol.Errorf(protocol.CodeConflict, "%v", err)
	}
	conditional := memberChange{member, leader.MembersVersion}
	if change.Address == "" || current.Revision > 0 && slices.Contains(current.Brokers, address) {
		return changeOnBroker(ctx, c, uint16(leader.Node), setMemberMethod, conditional)
	}
	current.Brokers = append(others, address)
	if _, failure := c.ReplaceSettings(ctx, admin.SettingsRequest{Settings: *current, RemovedBrokerIDs: change.RemovedIDs}); failure != nil {
		// A change since current was read may be that of another attempt, so this refusal must not become the call's outcome.
		if latest, _ := c.GetSettings(ctx); latest == nil || latest.Revision != current.Revision {
			return protocol.Errorf(protocol.CodeUnavailable, "the settings may have changed meanwhile: %v", failure)
		}
		return failure
	}
	if failure := changeOnBroker(ctx, c, uint16(leader.Node), setMemberMethod, conditional); failure != nil {
		return protocol.Errorf(protocol.CodeUnknown, "the address of broker %d is stored, but the members may be unchanged: %v", id, failure)
	}
	return nil
}

// removeBroker deletes the address last, so that every service can reach the broker for as long as it is a member.
func (c *Service) removeBroker(ctx context.Context, id uint16, current *admin.Settings, leader *replica.Status) *protocol.Error {
	if findMember(leader.Members, id) != nil {
		if failure := c.removeMember(ctx, id, leader); failure != nil {
			return failure
		}
	}
	if others := removeBrokerAddress(current.Brokers, id); len(others) < len(current.Brokers) {
		current.Brokers = others
		if _, failure := c.ReplaceSettings(ctx, admin.SettingsRequest{Settings: *current}); failure != nil {
			return protocol.Errorf(protocol.CodeUnknown, "broker %d is no member, but its address may still be stored: %v", id, failure)
		}
	}
	return nil
}

// removeMember succeeds if another attempt has removed the member since leader was read.
func (c *Service) removeMember(ctx context.Context, id uint16, leader *replica.Status) *protocol.Error {
	refusal := changeOnBroker(ctx, c, uint16(leader.Node), removeMemberMethod, replica.NodeID(id))
	if refusal == nil || refusal.Reason.Retryable() {
		return refusal
	}
	if current, failure := c.readMembers(ctx); failure != nil || findMember(current.Members, id) == nil {
		return failure
	}
	return refusal
}

func removeBrokerAddress(brokers []wire.BrokerAddress, id uint16) []wire.BrokerAddress {
	return slices.DeleteFunc(slices.Clone(brokers), func(broker wire.BrokerAddress) bool { return broker.ID == id })
}

// ReadOverride implements adminserver.Backend.
func (c *Service) ReadOverride(ctx context.Context, override admin.Override, id op.WriteID) (*admin.OverrideResult, protocol.Code) {
	start := generationStart{Shard: override.Shard, WriteID: id}
	// overrideMethod repeats this check, so a failed call is harmless.
	stored, _ := readOverrideMethod.callBroker(ctx, c, override.Broker, start, protocol.CodeUnavailable)
	if !stored.IsApplied {
		return nil, stored.Code
	}
	start.Generation = stored.Generation
	return &admin.OverrideResult{Generation: start.Generation, LostAfter: c.waitForLoss(ctx, override.Broker, start)}, protocol.CodeOK
}

// OverrideShard implements adminserver.Backend.
func (c *Service) OverrideShard(ctx context.Context, override admin.Override, id op.WriteID) (*admin.OverrideResult, *protocol.Error) {
	answers := c.describeBrokers(ctx)
	status := buildShardStatus(answers, override.Shard)
	for deadline := time.Now().Add(maxElectionWait); canElectLeader(status) && time.Now().Before(deadline); {
		if err := sleep.For(ctx, electionPollInterval); err != nil {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "shard %d is electing a leader: %v", override.Shard, err)
		}
		answers = c.describeBrokers(ctx)
		status = buildShardStatus(answers, override.Shard)
	}
	if status.Leader != 0 {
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
			newest = max(newest, other.CounterpartGenerations[override.Shard])
		}
	}
	if newest == math.MaxUint16 {
		return nil, protocol.Errorf(protocol.CodeOverflow, "shard %d has reached generation %d", override.Shard, newest)
	}
	start := generationStart{Shard: override.Shard, Generation: max(newest+1, override.MinGeneration), WriteID: id}
	if failure := changeOnBroker(ctx, c, override.Broker, overrideMethod, start); failure != nil {
		return nil, failure
	}
	return &admin.OverrideResult{Generation: start.Generation, LostAfter: c.waitForLoss(ctx, override.Broker, start)}, nil
}

// canElectLeader reports whether a shard has no leader, although a majority of its voters takes part in elections.
// A recovering replica counts if all others are reachable, since their replies end its recovery.
func canElectLeader(status admin.ShardStatus) bool {
	canRecover := !slices.ContainsFunc(status.Replicas, func(replica admin.ReplicaStatus) bool { return replica.Role == roleUnreachable })
	voterCount, activeCount := 0, 0
	for _, replica := range status.Replicas {
		if replica.Role != "learner" {
			voterCount++
		}
		if replica.Role == "leader" || replica.Role == "follower" || replica.Role == "candidate" || canRecover && replica.Role == "recovering" {
			activeCount++
		}
	}
	return status.Leader == 0 && 2*activeCount > voterCount
}

// memberChange is the argument of setMemberMethod.
type memberChange struct {
	replica.Member
	ExpectedVersion uint64
}

// generationStart is the argument of overrideMethod.
type generationStart struct {
	Shard, Generation uint16
	// WriteID is the same in all attempts of one call. Release 0.4.0 omits it.
	WriteID op.WriteID
}

// storedOverride is what a replica has under generationStart.WriteID, with its current generation.
type storedOverride struct {
	IsApplied  bool
	Code       protocol.Code
	Generation uint16
}

func (c *Service) readOverride(start generationStart) storedOverride {
	state := c.Shards[start.Shard].Ledger
	if start.WriteID == (op.WriteID{}) || state.Version() < op.Version4 {
		return storedOverride{}
	}
	result := state.Read(&op.GetWriteOutcome{ID: start.WriteID})
	return storedOverride{IsApplied: result.Duplicate, Code: result.Code, Generation: state.Status().Generation}
}

var (
	// setMemberMethod and removeMemberMethod must be called on the leader of shard 0.
	setMemberMethod = defineChangeMethod("SetMember", func(ctx context.Context, c *Service, change memberChange) error {
		return c.Node.SetMemberAtVersion(ctx, change.Member, change.ExpectedVersion)
	})
	removeMemberMethod = defineChangeMethod("RemoveMember", func(ctx context.Context, c *Service, id replica.NodeID) error {
		return c.Node.RemoveMember(ctx, id)
	})
	readOverrideMethod = defineControlMethod("ReadOverride", func(_ context.Context, c *Service, start generationStart) storedOverride {
		return c.readOverride(start)
	})
	// overrideMethod makes the broker the only voter of a shard, in a new generation.
	overrideMethod = defineChangeMethod("Override", func(ctx context.Context, c *Service, start generationStart) error {
		if stored := c.readOverride(start); stored.IsApplied || stored.Code != protocol.CodeOK {
			return errors.New("another attempt of this call has ended")
		}
		batch := ledger.NewBatch(c.Cluster.ShardCount)
		batch.Append(&op.StartGeneration{Generation: start.Generation})
		if start.WriteID != (op.WriteID{}) && c.Shards[start.Shard].Ledger.Version() >= op.Version4 {
			batch.AppendRequest(&op.Request{Operation: &op.DecideWrite{}, WriteID: start.WriteID})
		}
		// The loss is dated by the entry before the new generation. A deposed leader's log can end in
		// entries that are later than the lost writes, so an empty one repeats the last committed time.
		committed := c.Shards[start.Shard].Ledger.Snapshot()
		defer committed.Release()
		return c.Node.Override(ctx, replica.GroupID(start.Shard), shardstate.BuildCheckpointEntry(committed.Time()), batch.Finish(c.Clock.Now(), ledger.DefaultTariff()))
	})
)

// defineChangeMethod defines a method that changes the cluster. Its result has protocol.CodeOK on success.
func defineChangeMethod[Argument any](name string, change func(context.Context, *Service, Argument) error) controlMethod[Argument, protocol.Error] {
	return defineControlMethod(name, func(ctx context.Context, c *Service, argument Argument) protocol.Error {
		ctx, cancel := context.WithTimeout(ctx, controlTimeout/2)
		defer cancel()
		err := change(ctx, c, argument)
		code := shardstate.ClassifyReplicaError(err)
		if code == protocol.CodeUnknown && ctx.Err() == nil && !errors.Is(err, replica.ErrUnknownOutcome) {
			code = protocol.CodeConflict
		}
		return *protocol.Errorf(code, "%v", err)
	})
}

func changeOnBroker[Argument any](ctx context.Context, c *Service, id uint16, method controlMethod[Argument, protocol.Error], argument Argument) *protocol.Error {
	outcome, failure := method.callBroker(ctx, c, id, argument, protocol.CodeUnknown)
	if failure == nil && outcome.Reason != protocol.CodeOK {
		return &outcome
	}
	return failure
}
