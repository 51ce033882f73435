package core

import (
	"cmp"
	"slices"
)

// placeReplicas returns, for each group, the members that should host it, in
// order of preference for leadership. It is rendezvous hashing with bounded
// load. The result depends only on the set of members, so all leaders work
// towards the same placement without coordination.
func placeReplicas(members []Member, groupCount, replicaCount int) [][]Member {
	regular := slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return member.Spare || member.Draining })
	replicaLimit := (groupCount*replicaCount + len(regular) - 1) / max(len(regular), 1)
	replicaCounts, leaderCounts := map[NodeID]int{}, map[NodeID]int{}
	placement := make([][]Member, groupCount)
	for index := range placement {
		group := GroupID(index)
		var chosen []Member
		for len(chosen) < replicaCount {
			member, found := chooseMember(group, members, chosen, func(member Member) int {
				if member.Spare {
					return spareCost
				}
				return replicaCounts[member.ID] / max(replicaLimit, 1)
			})
			if !found {
				break
			}
			chosen = append(chosen, member)
			replicaCounts[member.ID]++
		}
		leader := slices.MinFunc(chosen, func(a, b Member) int { return leaderCounts[a.ID] - leaderCounts[b.ID] })
		leaderCounts[leader.ID]++
		placement[index] = slices.Insert(slices.DeleteFunc(chosen, func(member Member) bool { return member == leader }), 0, leader)
	}
	return placement
}

// spareCost is the cost at which a spare is the last resort of chooseMember,
// whatever its zone.
const spareCost = 1 << 30

// substituteDeadMembers returns placed with each dead member replaced by a live
// one, preferably a spare. A dead member without a substitute stays.
func substituteDeadMembers(group GroupID, placed, members []Member, isDead func(NodeID) bool) []Member {
	isDeadMember := func(member Member) bool { return isDead(member.ID) }
	if !slices.ContainsFunc(placed, isDeadMember) {
		return placed
	}
	liveMembers := slices.DeleteFunc(slices.Clone(members), isDeadMember)
	chosen := slices.DeleteFunc(slices.Clone(placed), isDeadMember)
	for _, member := range placed {
		if !isDeadMember(member) {
			continue
		}
		substitute, found := chooseMember(group, liveMembers, chosen, func(member Member) int {
			if member.Spare {
				return 0
			}
			return 1
		})
		if !found {
			substitute = member
		}
		chosen = append(chosen, substitute)
	}
	return chosen
}

// chooseMember returns the best candidate to join chosen: by fewest chosen
// members in its zone, then by lowest cost, then by rendezvous hash.
func chooseMember(group GroupID, candidates, chosen []Member, getCost func(Member) int) (Member, bool) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(member Member) bool {
		return member.Draining || slices.Contains(chosen, member)
	})
	if len(candidates) == 0 {
		return Member{}, false
	}
	countSameZone := func(candidate Member) int {
		count := 0
		for _, member := range chosen {
			if member.Zone != "" && member.Zone == candidate.Zone {
				count++
			}
		}
		return count
	}
	return slices.MinFunc(candidates, func(a, b Member) int {
		return cmp.Or(
			getCost(a)/spareCost-getCost(b)/spareCost,
			countSameZone(a)-countSameZone(b),
			getCost(a)-getCost(b),
			cmp.Compare(hashPair(group, a.ID), hashPair(group, b.ID)))
	}), true
}

// hashPair is the SplitMix64 finalizer of (group, node). It is a bijection, so
// two nodes never tie.
func hashPair(group GroupID, node NodeID) uint64 {
	value := uint64(group)<<nodeIDBits | uint64(node)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
