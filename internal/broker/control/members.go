package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/protocol"
)

// memberDirectory finds the other brokers, and carries the calls to them.
type memberDirectory struct {
	brokerID uint16
	network  *mtls.Network
	node     *replica.Node
	settings *settings.Store
}

// listMembers returns the brokers that are members, as far as this broker knows.
func (d *memberDirectory) listMembers() []config.Node {
	members := d.node.Status().Members
	return slices.DeleteFunc(d.settings.ListBrokers(), func(node config.Node) bool {
		return len(members) > 0 && node.ID != d.brokerID && findMember(members, node.ID) == nil
	})
}

func (d *memberDirectory) listOtherMembers() []config.Node {
	return slices.DeleteFunc(d.listMembers(), func(node config.Node) bool { return node.ID == d.brokerID })
}

func findMember(members []replica.Member, id uint16) *replica.Member {
	if index := slices.IndexFunc(members, func(m replica.Member) bool { return uint16(m.ID) == id }); index >= 0 {
		return &members[index]
	}
	return nil
}

// describeBrokers asks every member of the cluster.
func (d *memberDirectory) describeBrokers(ctx context.Context) []controlAnswer[description] {
	answers, _, _ := d.describeMembers(ctx)
	return answers
}

// describeMembers returns the members, and the answer of each and of this broker. A broker learns of
// members only from connections to it, so the list is that of the leader of shard 0, unless leaderID is 0.
func (d *memberDirectory) describeMembers(ctx context.Context) (answers []controlAnswer[description], members []replica.Member, leaderID uint16) {
	members, active := d.node.Status().Members, d.settings.GetActive()
	// The settings have the address of a broker for as long as it is a member.
	nodes := slices.DeleteFunc(d.settings.ListBrokers(), func(node config.Node) bool {
		hasAddress := active != nil && len(removeBrokerAddress(active.Brokers, node.ID)) < len(active.Brokers)
		return len(members) > 0 && node.ID != d.brokerID && findMember(members, node.ID) == nil && !hasAddress
	})
	answers = describeMethod.callEach(ctx, d, nodes, struct{}{})
	var leaderTerm uint64
	for _, answer := range answers {
		if group := answer.result.findGroup(settings.ShardID); group != nil && group.Serving && group.Term > leaderTerm {
			members, leaderID, leaderTerm = answer.result.Replicas.Members, answer.node.ID, group.Term
		}
	}
	answers = slices.DeleteFunc(answers, func(answer controlAnswer[description]) bool {
		return len(members) > 0 && answer.node.ID != d.brokerID && findMember(members, answer.node.ID) == nil
	})
	for _, member := range members {
		if id := uint16(member.ID); !slices.ContainsFunc(nodes, func(node config.Node) bool { return node.ID == id }) {
			answers = append(answers, controlAnswer[description]{node: config.Node{ID: id}, err: fmt.Errorf("the address of broker %d is not known", id)})
		}
	}
	return answers, members, leaderID
}

// readMembers returns the status of the leader of shard 0, which has the members.
func (d *memberDirectory) readMembers(ctx context.Context) (*replica.Status, *protocol.Error) {
	answers, _, leaderID := d.describeMembers(ctx)
	for _, answer := range answers {
		if answer.node.ID == leaderID {
			return &answer.result.Replicas, nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeUnavailable, "broker %d reaches no leader of shard %d, which has the list of members", d.brokerID, settings.ShardID)
}

// getLeader returns the ID of the broker that serves shard, or 0.
func (d *memberDirectory) getLeader(shard uint16) uint16 {
	return uint16(d.node.Leader(replica.GroupID(shard)))
}
