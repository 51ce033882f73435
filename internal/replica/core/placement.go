package core

import (
	"cmp"
	"slices"
)

// placeReplicas returns, for each group, the members that should host it, in
// order of preference for leadership. It is rendezvous hashing, followed by the
// moves that even out the load. The result depends only on the set of members
// and on leaderZones, so all leaders work towards the same placement without coordination.
func placeReplicas(members []Member, groupCount, replicaCount int, leaderZones LeaderZones) [][]Member {
	getBaseCost := func(member Member) int {
		cost := leaderZones.GetRank(member.Zone) * zoneRankCost
		if member.Spare {
			cost += spareCost
		}
		return cost
	}
	placement, counts := make([][]Member, groupCount), map[NodeID]int{}
	for group := range placement {
		for range replicaCount {
			member, _ := chooseMember(GroupID(group), members, placement[group], getBaseCost) // validateMembers ensures enough
			placement[group] = append(placement[group], member)
			counts[member.ID]++
		}
	}
	getCost := func(member Member) int { return getBaseCost(member) + counts[member.ID] }
	// Only a member above the mean gives up a replica at first, which keeps
	// most of the hashed placement, and so limits the moves when members change.
	meanCount := (groupCount*replicaCount + len(counts) - 1) / len(counts)
	for _, limit := range [...]int{meanCount, 0} {
		for moved := true; moved; {
			moved = false
			for group, placed := range placement {
				for index, member := range placed {
					if counts[member.ID] <= limit {
						continue
					}
					other, _ := chooseMember(GroupID(group), members, slices.Delete(slices.Clone(placed), index, index+1), getCost)
					if getCost(other)+1 < getCost(member) {
						counts[member.ID]--
						counts[other.ID]++
						placed[index], moved = other, true
					}
				}
			}
		}
	}
	spreadLeaders(placement, leaderZones)
	return placement
}

// spreadLeaders reorders each group by leaderZones, and then until no swap within
// the best rank evens out the first members.
func spreadLeaders(placement [][]Member, leaderZones LeaderZones) {
	counts := map[NodeID]int{}
	for _, placed := range placement {
		slices.SortStableFunc(placed, leaderZones.compareMembers)
		counts[placed[0].ID]++
	}
	for moved := true; moved; {
		moved = false
		for _, placed := range placement {
			for index, other := range placed {
				if counts[other.ID]+1 < counts[placed[0].ID] && leaderZones.compareMembers(other, placed[0]) == 0 {
					counts[placed[0].ID]--
					counts[other.ID]++
					placed[0], placed[index], moved = other, placed[0], true
				}
			}
		}
	}
}

// spareCost is the cost at which a spare is the last resort of chooseMember,
// whatever its zone.
const spareCost = 1 << 30

// zoneRankCost exceeds any replica count, so load never moves a replica out of a leader zone.
const zoneRankCost = 2 * MaxGroupCount

// substituteFailedMembers returns placed with each failed member replaced by a live
// one, preferably a spare. A failed member without a substitute stays.
func substituteFailedMembers(group GroupID, placed, members []Member, isDead func(NodeID) bool) []Member {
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
