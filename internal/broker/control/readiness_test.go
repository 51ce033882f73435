package control

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/replica"
)

func TestBrokerIsNotReadyBetweenTheRemovalAndTheRebuildOfItsReplica(t *testing.T) {
	for name, testCase := range map[string]struct {
		member  replica.Member
		voters  []replica.NodeID
		isReady bool
	}{
		"removed for a rebuild":     {replica.Member{ID: 2}, []replica.NodeID{1, 3}, false},
		"remaining voter":           {replica.Member{ID: 1}, []replica.NodeID{1, 3}, true},
		"shard is on other brokers": {replica.Member{ID: 2}, []replica.NodeID{1, 3, 4}, true},
		"spare":                     {replica.Member{ID: 2, Spare: true}, []replica.NodeID{1, 3}, true},
	} {
		status := replica.Status{Node: testCase.member.ID, Members: []replica.Member{testCase.member}, Groups: []replica.GroupStatus{{Voters: testCase.voters}}}
		testutil.RequireEqual(t, name, checkReplicas(status, 3) == nil, testCase.isReady)
	}
}
