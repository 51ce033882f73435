package control

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// membershipEditor adds, changes and removes brokers.
type membershipEditor struct {
	cluster *config.Cluster
	editor  *settingsEditor
	members *memberDirectory
}

// readCluster returns what a change of the brokers is decided on.
func (e *membershipEditor) readCluster(ctx context.Context) (current *admin.Settings, leader *replica.Status, failure *protocol.Error) {
	if current, failure = e.editor.GetSettings(ctx); failure == nil {
		leader, failure = e.members.readMembers(ctx)
	}
	return current, leader, failure
}

// PrepareBrokerChange implements adminserver.Backend.
func (e *membershipEditor) PrepareBrokerChange(ctx context.Context, id uint16, change *admin.BrokerChange) func() *protocol.Error {
	current, leader, failure := e.readCluster(ctx)
	if failure == nil && change == nil && findMember(leader.Members, id) != nil {
		failure = e.waitUntilFilesAreFetched(ctx, id)
	}
	return func() *protocol.Error {
		if failure != nil {
			return failure
		} else if change == nil {
			return e.removeBroker(ctx, id, current, leader)
		}
		return e.setBroker(ctx, id, *change, current, leader)
	}
}

// setBroker stores the address first, so that every service can reach the broker before it hosts a replica.
func (e *membershipEditor) setBroker(ctx context.Context, id uint16, change admin.BrokerChange, current *admin.Settings, leader *replica.Status) *protocol.Error {
	others := removeBrokerAddress(current.Brokers, id)
	address := wire.BrokerAddress{ID: id, Address: change.Address}
	if change.Address == "" && len(others) == len(current.Brokers) {
		return protocol.Errorf(protocol.CodeInvalidArgument, "broker %d is not known, so it needs an address", id)
	}
	member := replica.Member{ID: replica.NodeID(id), Zone: change.Zone, Spare: change.Spare, Draining: change.Draining}
	if err := replica.CheckMember(leader.Members, member, e.cluster.ReplicaCount); err != nil {
		return protocol.Errorf(protocol.CodeConflict, "%v", err)
	}
	conditional := memberChange{member, leader.MembersVersion}
	if change.Address == "" || current.Revision > 0 && slices.Contains(current.Brokers, address) {
		return changeOnBroker(ctx, e.members, uint16(leader.Node), setMemberMethod, conditional)
	}
	current.Brokers = append(others, address)
	if _, failure := e.editor.ReplaceSettings(ctx, admin.SettingsRequest{Settings: *current, RemovedBrokerIDs: change.RemovedIDs}); failure != nil {
		// A change since current was read may be that of another attempt, so this refusal must not become the call's outcome.
		if latest, _ := e.editor.GetSettings(ctx); latest == nil || latest.Revision != current.Revision {
			return protocol.Errorf(protocol.CodeUnavailable, "the settings may have changed meanwhile: %v", failure)
		}
		return failure
	}
	if failure := changeOnBroker(ctx, e.members, uint16(leader.Node), setMemberMethod, conditional); failure != nil {
		return protocol.Errorf(protocol.CodeUnknown, "the address of broker %d is stored, but the members may be unchanged: %v", id, failure)
	}
	return nil
}

// removeBroker deletes the address last, so that every service can reach the broker for as long as it is a member.
func (e *membershipEditor) removeBroker(ctx context.Context, id uint16, current *admin.Settings, leader *replica.Status) *protocol.Error {
	if findMember(leader.Members, id) != nil {
		if failure := e.removeMember(ctx, id, leader); failure != nil {
			return failure
		}
	}
	if others := removeBrokerAddress(current.Brokers, id); len(others) < len(current.Brokers) {
		current.Brokers = others
		if _, failure := e.editor.ReplaceSettings(ctx, admin.SettingsRequest{Settings: *current}); failure != nil {
			return protocol.Errorf(protocol.CodeUnknown, "broker %d is no member, but its address may still be stored: %v", id, failure)
		}
	}
	return nil
}

// removeMember succeeds if another attempt has removed the member since leader was read.
func (e *membershipEditor) removeMember(ctx context.Context, id uint16, leader *replica.Status) *protocol.Error {
	refusal := changeOnBroker(ctx, e.members, uint16(leader.Node), removeMemberMethod, replica.NodeID(id))
	if refusal == nil || refusal.Reason.Retryable() {
		return refusal
	}
	if current, failure := e.members.readMembers(ctx); failure != nil || findMember(current.Members, id) == nil {
		return failure
	}
	return refusal
}

func removeBrokerAddress(brokers []wire.BrokerAddress, id uint16) []wire.BrokerAddress {
	return slices.DeleteFunc(slices.Clone(brokers), func(broker wire.BrokerAddress) bool { return broker.ID == id })
}

// memberChange is the argument of setMemberMethod.
type memberChange struct {
	replica.Member
	ExpectedVersion uint64
}

var (
	// setMemberMethod and removeMemberMethod must be called on the leader of shard 0.
	setMemberMethod = defineChangeMethod("SetMember", func(ctx context.Context, c *Service, change memberChange) error {
		return c.Node.SetMemberAtVersion(ctx, change.Member, change.ExpectedVersion)
	})
	removeMemberMethod = defineChangeMethod("RemoveMember", func(ctx context.Context, c *Service, id replica.NodeID) error {
		return c.Node.RemoveMember(ctx, id)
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

func changeOnBroker[Argument any](ctx context.Context, d *memberDirectory, id uint16, method controlMethod[Argument, protocol.Error], argument Argument) *protocol.Error {
	outcome, failure := method.callBroker(ctx, d, id, argument, protocol.CodeUnknown)
	if failure == nil && outcome.Reason != protocol.CodeOK {
		return &outcome
	}
	return failure
}

// waitUntilFilesAreFetched delays the removal of the broker id while it is up, since it may have the only copies.
func (e *membershipEditor) waitUntilFilesAreFetched(ctx context.Context, id uint16) *protocol.Error {
	isFetching := func(answer controlAnswer[description]) bool {
		return slices.ContainsFunc(answer.result.Replicas.Groups, func(group replica.GroupStatus) bool { return strings.HasPrefix(group.WaitReason, fetchingPrefix) })
	}
	isUp := func(answer controlAnswer[description]) bool { return answer.node.ID == id && answer.err == nil }
	for deadline := time.Now().Add(controlTimeout / 2); ; {
		if answers := e.members.describeBrokers(ctx); !slices.ContainsFunc(answers, isFetching) || !slices.ContainsFunc(answers, isUp) {
			return nil
		}
		if time.Now().After(deadline) || sleep.For(ctx, historyInterval/4) != nil {
			return protocol.Errorf(protocol.CodeUnavailable, "a replica is still %s, which broker %d may have; repeat once `chunkpay status` shows no wait", fetchingPrefix, id)
		}
	}
}
