package core

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func listSortedIDs(members []Member) (ids []NodeID) {
	for _, member := range members {
		ids = append(ids, member.ID)
	}
	slices.Sort(ids)
	return ids
}

func TestLeaderZonesOrderEachGroupAndShareItsLeaders(t *testing.T) {
	const groupCount = 16
	for _, testCase := range []struct {
		zones         []string
		replicaCount  int
		expectedZones string
	}{
		{[]string{"a", "b", "c"}, 3, "[c a b]"},
		{[]string{"a", "b", "c"}, 5, "[c c a a b]"},
		{[]string{"a", "b", "c", "d", "e"}, 3, "[c a]"},
	} {
		members, leaderCounts := buildMembers(2*len(testCase.zones), testCase.zones...), map[NodeID]int{}
		for group, placed := range placeReplicas(members, groupCount, testCase.replicaCount, LeaderZones{"c", "a"}) {
			var zones []string
			for _, member := range placed {
				// Any of several unlisted zones may hold the last replica.
				if len(testCase.zones) == 3 || len(zones) < 2 {
					zones = append(zones, member.Zone)
				}
			}
			testutil.RequireEqual(t, fmt.Sprint("zones of group ", group), fmt.Sprint(zones), testCase.expectedZones)
			leaderCounts[placed[0].ID]++
		}
		for id, count := range leaderCounts {
			testutil.RequireEqual(t, fmt.Sprint("groups led by node ", id), count, groupCount/2)
		}
	}
}

func TestLeaderZonesMoveNoReplicaIfEveryZoneHasOne(t *testing.T) {
	for memberCount := 3; memberCount <= 12; memberCount++ {
		members := buildMembers(memberCount, "a", "b", "c")
		before, after := placeReplicas(members, 16, 3, nil), placeReplicas(members, 16, 3, LeaderZones{"b", "c"})
		for group := range before {
			if !slices.Equal(listSortedIDs(before[group]), listSortedIDs(after[group])) {
				t.Errorf("with %d members, group %d moves from %v to %v", memberCount, group, before[group], after[group])
			}
		}
	}
}

func TestCriticalZoneHoldsHalfOfTheVoters(t *testing.T) {
	members := append(buildMembers(6, "a", "b", "c"), Member{ID: 7}, Member{ID: 8})
	for name, testCase := range map[string]struct {
		voters   []NodeID
		expected string
	}{
		"one in each zone":    {[]NodeID{1, 2, 3}, ""},
		"two of three":        {[]NodeID{1, 2, 5}, "b"},
		"two of five":         {[]NodeID{1, 2, 3, 4, 5}, ""},
		"two of four":         {[]NodeID{1, 2, 3, 4}, "a"},
		"one of two":          {[]NodeID{1, 2}, ""},
		"voters without zone": {[]NodeID{1, 7, 8}, ""},
	} {
		testutil.RequireEqual(t, name, findCriticalZone(testCase.voters, members), testCase.expected)
	}
}
