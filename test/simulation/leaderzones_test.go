package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// A fifth of the seeds keeps the default run short.
func TestLeadersReachTheirZonesAfterNodesHaveDisagreed(t *testing.T) {
	for offset := range max(*seedCount/5, 1) {
		if _, err := runScenario(*firstSeed+offset, nil, (*simulation).checkLeaderZones); err != nil {
			t.Error(err)
		}
	}
}

func (s *simulation) drawLeaderZones() core.LeaderZones {
	zones := core.LeaderZones{"a", "b", "c"}
	s.random.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
	return zones[:s.random.IntN(len(zones)+1)]
}

func (s *simulation) checkLeaderZones() {
	s.workload.active = true
	for _, target := range s.servers {
		target.process.core.SetLeaderZones(s.drawLeaderZones())
	}
	s.injectFaults(5 * time.Second)
	s.healCluster()
	zones := s.drawLeaderZones()
	s.waitUntil(convergenceTimeout, func() string {
		s.startAllServers() // A clean stop may have been under way.
		for _, target := range s.servers {
			target.process.core.SetLeaderZones(zones)
		}
		return s.findMisplacedLeader(zones)
	})
	s.checkConvergence()
	s.checkFinalBalances()
}

// findMisplacedLeader describes a group whose leader has a worse rank than some regular member, or returns "".
func (s *simulation) findMisplacedLeader(zones core.LeaderZones) string {
	for group := range core.GroupID(s.layout.GroupCount) {
		leader, _ := s.findLeader(group)
		if leader == nil {
			return fmt.Sprintf("group %d has no leader", group)
		}
		members := leader.core.Status().Members
		ownIndex := slices.IndexFunc(members, func(member core.Member) bool { return member.ID == leader.id })
		for _, other := range members {
			if ownIndex < 0 || !other.Spare && !other.Draining && zones.GetRank(other.Zone) < zones.GetRank(members[ownIndex].Zone) {
				return fmt.Sprintf("node %d leads group %d, although the zones %v prefer %+v", leader.id, group, zones, other)
			}
		}
	}
	return ""
}
