package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// checkRebootBesideFailedDisks fails as many followers' disks as the group tolerates, and reboots
// another follower. All nodes answer and a majority of disks work, so the group must commit again.
func (s *simulation) checkRebootBesideFailedDisks() {
	if s.layout.ReplicaCount == 1 {
		return
	}
	s.workload.active = true
	group, leader := s.chooseSettledLeader()
	_, status := s.findLeader(group)
	followers := slices.DeleteFunc(status.Voters, func(id core.NodeID) bool { return id == leader.id })
	for _, id := range followers[1 : 1+s.layout.ReplicaCount/2] {
		if target := s.servers[id-1]; s.drawBool(0.5) {
			target.diskFull = true
			s.count("reboot beside a full disk")
		} else {
			target.process.diskHungUntil = s.now + time.Hour
			s.count("reboot beside a hung disk")
		}
	}
	s.runFor(2 * time.Second)
	rebooted := s.servers[followers[0]-1]
	rebooted.cutPower()
	s.runFor(s.drawDuration(0, time.Second))
	rebooted.start()
	s.waitForAcknowledgement(10*time.Second, group)
}

func TestRebootBesideFailedDisksStopsNoGroup(t *testing.T) {
	fullCount, hungCount := 0, 0
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		result, err := runScenario(seed, nil, (*simulation).checkRebootBesideFailedDisks)
		if err != nil {
			t.Fatal(err)
		}
		fullCount += result.Counts["reboot beside a full disk"]
		hungCount += result.Counts["reboot beside a hung disk"]
	}
	if fullCount == 0 || hungCount == 0 {
		t.Errorf("the seeds had %d full and %d hung disks, expected some of each", fullCount, hungCount)
	}
}
