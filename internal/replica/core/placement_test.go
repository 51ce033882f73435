package core

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func buildMembers(count int, zones ...string) []Member {
	members := make([]Member, count)
	for index := range members {
		members[index].ID = NodeID(index + 1)
		if len(zones) > 0 {
			members[index].Zone = zones[index%len(zones)]
		}
	}
	return members
}

func TestPlacementIsBalanced(t *testing.T) {
	for _, groupCount := range []int{16, 64} {
		for memberCount := 3; memberCount <= 16; memberCount++ {
			replicaCounts, leaderCounts := make([]int, memberCount), make([]int, memberCount)
			for _, placed := range placeReplicas(buildMembers(memberCount), groupCount, 3, nil) {
				leaderCounts[placed[0].ID-1]++
				for _, member := range placed {
					replicaCounts[member.ID-1]++
				}
			}
			// Rounding up the mean gives the optimum.
			if slices.Max(replicaCounts) > (3*groupCount-1)/memberCount+2 || slices.Max(leaderCounts) > (groupCount-1)/memberCount+2 {
				t.Errorf("%d groups: replica counts %v or leader counts %v exceed the optimum by more than 1", groupCount, replicaCounts, leaderCounts)
			}
		}
	}
}

func TestPlacementSpreadsZonesAndAvoidsSpares(t *testing.T) {
	members := buildMembers(8, "a", "b", "c")
	members[6].Spare, members[7].Draining = true, true
	placement := placeReplicas(members, 16, 3, nil)
	for group, placed := range placement {
		zones := map[string]bool{}
		for _, member := range placed {
			zones[member.Zone] = true
		}
		if len(zones) != 3 || findMember(placed, 7) >= 0 || findMember(placed, 8) >= 0 {
			t.Errorf("group %d is placed on %+v, in zones %v", group, placed, slices.Collect(maps.Keys(zones)))
		}
	}
	slices.Reverse(members)
	if reversed := placeReplicas(members, 16, 3, nil); fmt.Sprint(reversed) != fmt.Sprint(placement) {
		t.Errorf("placement depends on the order of members:\n%v\n%v", placement, reversed)
	}
}

func TestAddingMemberMovesFewReplicas(t *testing.T) {
	const groupCount = 64
	before, after := placeReplicas(buildMembers(6), groupCount, 3, nil), placeReplicas(buildMembers(7), groupCount, 3, nil)
	moveCount := 0
	for group := range after {
		for _, member := range after[group] {
			if findMember(before[group], member.ID) < 0 {
				moveCount++
			}
		}
	}
	t.Logf("%d of %d replicas move", moveCount, 3*groupCount)
	if minimum := 3 * groupCount / 7; moveCount > 2*minimum {
		t.Errorf("%d replicas move, expected at most twice the minimum of %d", moveCount, minimum)
	}
}

func TestDeadMemberIsSubstituted(t *testing.T) {
	members := buildMembers(5)
	members[4].Spare = true
	for _, testCase := range []struct{ failed, expected []NodeID }{
		{nil, []NodeID{1, 2, 3}},
		{[]NodeID{1}, []NodeID{2, 3, 5}},
		{[]NodeID{1, 5}, []NodeID{2, 3, 4}},
		{[]NodeID{1, 4, 5}, []NodeID{2, 3, 1}},
	} {
		var actual []NodeID
		for _, member := range substituteFailedMembers(0, members[:3], members, func(id NodeID) bool { return slices.Contains(testCase.failed, id) }) {
			actual = append(actual, member.ID)
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("with nodes %v failed the targets are %v, expected %v", testCase.failed, actual, testCase.expected)
		}
	}
}

func TestInvalidLayoutIsRefused(t *testing.T) {
	for expectedMessage, layout := range map[string]Layout{
		"group count 0 is outside 1 to 1024":                               {ReplicaCount: 1, Members: buildMembers(1)},
		"replica count 2 is not 1, 3 or 5":                                 {GroupCount: 1, ReplicaCount: 2, Members: buildMembers(2)},
		"member ID 1 is zero or repeated":                                  {GroupCount: 1, ReplicaCount: 1, Members: []Member{{ID: 1}, {ID: 1}}},
		"2 members that are not draining cannot hold 3 replicas per group": {GroupCount: 1, ReplicaCount: 3, Members: buildMembers(2)},
	} {
		if err := layout.Validate(); fmt.Sprint(err) != expectedMessage {
			t.Errorf("Validate returned %v, expected %q", err, expectedMessage)
		}
	}
}
