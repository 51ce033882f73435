package core

import "slices"

// LeaderZones lists the zones that should lead the groups, the most preferred first.
type LeaderZones []string

// GetRank returns the index of zone, or len(z) if it is not listed.
func (z LeaderZones) GetRank(zone string) int {
	if index := slices.Index(z, zone); index >= 0 {
		return index
	}
	return len(z)
}

func (z LeaderZones) compareMembers(a, b Member) int { return z.GetRank(a.Zone) - z.GetRank(b.Zone) }

// SetLeaderZones moves leadership to the first of zones that can take it, and keeps a
// replica of each group in those zones. It retains zones.
//
// The caller gives every node the same list. While two nodes disagree, they may
// move leadership or a replica back and forth, which costs time but is safe.
func (c *Core) SetLeaderZones(zones LeaderZones) {
	if !slices.Equal(zones, c.leaderZones) {
		c.leaderZones = zones
		c.updatePlacement()
	}
}

// findCriticalZone returns a zone without which voters have no majority, or "". A zone with
// one voter is no greater risk than that voter, which GroupStatus.AtMinimumQuorum covers.
func findCriticalZone(voters []NodeID, members []Member) string {
	voterCounts := map[string]int{}
	for _, member := range members {
		if member.Zone == "" || !slices.Contains(voters, member.ID) {
			continue
		}
		voterCounts[member.Zone]++
		if count := voterCounts[member.Zone]; count > 1 && 2*count >= len(voters) {
			return member.Zone
		}
	}
	return ""
}
