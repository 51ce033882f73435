package simulation

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

const maxBackupCount = 6

type fault struct {
	name   string
	inject func(target *server)
}

func (s *simulation) listFaults() []fault {
	return []fault{
		{"kill", func(target *server) { target.kill(); target.closeConnections(); target.scheduleStart() }},
		{"power cut", func(target *server) { target.cutPower(); target.scheduleStart() }},
		{"power cut of many", s.cutPowerOfMany},
		{"clean stop", (*server).stopCleanly},
		{"pause", (*server).pause},
		{"isolation", func(target *server) {
			outbound := s.drawBool(0.75)
			s.network.isolate(target.id, outbound, !outbound || s.drawBool(0.66))
			s.scheduleHeal()
		}},
		{"link failures", func(*server) {
			for range 1 + s.random.IntN(2*len(s.servers)) {
				s.network.blocked[link{choose(s, s.servers...).id, choose(s, s.servers...).id}] = true
			}
			s.scheduleHeal()
		}},
		{"hung disk", func(target *server) { target.diskHungUntil = s.now + s.drawOutage() }},
		{"slow disk", func(target *server) {
			target.slowSyncDelay = s.drawDuration(0, time.Second)
			s.scheduleUndo(func() { target.slowSyncDelay = 0 })
		}},
		{"stalled state machine", func(target *server) {
			if p := target.process; p != nil {
				shard := choose(s, p.shards...)
				shard.busyUntil = max(shard.busyUntil, s.now+s.drawOutage())
			}
		}},
		{"full disk", func(target *server) {
			target.diskFull = true
			s.schedule(s.drawOutage(), func() { target.diskFull = false })
		}},
		{"clock jump", func(target *server) { target.clockOffset = s.drawDuration(-72*time.Hour, 72*time.Hour) }},
		{"rollback", func(target *server) { target.replaceDisk(choose(s, target.backups...)) }},
		{"wipe", func(target *server) { target.replaceDisk(disk{files: map[uint64][]byte{}}) }},
		{"corrupt snapshots", (*server).corruptSnapshots},
		{"rollback behind a partition", (*server).rollBackBehindPartition},
		{"member change", (*server).changeMember},
	}
}

// injectFaults draws faults for duration. Each run uses only some kinds, which
// makes long sequences of the same few kinds likely.
func (s *simulation) injectFaults(duration time.Duration) {
	faults := s.listFaults()
	s.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = faults[:2+s.random.IntN(len(faults)-1)]
	maxGap := choose(s, 700*time.Millisecond, 2*time.Second, 4*time.Second)
	s.runFor(s.drawDuration(0, 2*time.Second))
	s.faultsActive = true
	for end := s.now + duration; s.now < end; s.runFor(s.drawDuration(0, maxGap)) {
		s.recordRepairedServers()
		s.checkSurvivingDisks()
		choose(s, s.servers...).takeBackup()
		target := choose(s, s.servers...)
		if p := s.chooseContact(core.GroupID(s.random.IntN(s.layout.GroupCount))); p != nil && s.drawBool(0.4) {
			target = p.server
		}
		drawn := choose(s, faults...)
		s.logger.Info("fault", "kind", drawn.name, "target", target.id)
		s.count("fault: " + drawn.name)
		drawn.inject(target)
	}
}

func (s *simulation) drawOutage() time.Duration {
	return s.drawDuration(0, choose(s, 100*time.Millisecond, time.Second, 4*time.Second))
}

// scheduleUndo runs undo after an outage, unless the cluster is healed by then.
func (s *simulation) scheduleUndo(undo func()) {
	s.schedule(s.drawOutage(), func() {
		if s.faultsActive {
			undo()
		}
	})
}

func (s *simulation) scheduleHeal() { s.scheduleUndo(func() { clear(s.network.blocked) }) }

func (s *server) scheduleStart() { s.scheduleUndo(s.start) }

func (s *simulation) cutPowerOfMany(*server) {
	probability, keepsPower := choose(s, 0.6, 1), s.drawBool(0.3)
	for _, target := range s.servers {
		if !s.drawBool(probability) {
			continue
		}
		if keepsPower {
			target.kill()
		} else {
			target.cutPower()
		}
		target.scheduleStart()
	}
}

func (s *server) stopCleanly() {
	p := s.process
	if p == nil {
		return
	}
	p.step(p.core.BeginShutdown)
	s.runFor(s.drawDuration(0, 300*time.Millisecond))
	s.kill()
	s.closeConnections()
	s.scheduleStart()
}

func (s *server) pause() {
	if p := s.process; p != nil {
		p.paused = true
		s.scheduleUndo(p.resume)
	}
}

func (s *server) takeBackup() {
	if len(s.backups) == maxBackupCount {
		index := s.random.IntN(maxBackupCount)
		s.backups = slices.Delete(s.backups, index, index+1)
	}
	s.backups = append(s.backups, s.disk.clone())
}

// claimDataLoss reports whether the fault model lets this server lose data now:
// at most a minority of the replica count may be unrepaired at one time.
func (s *server) claimDataLoss() bool {
	otherCount := 0
	for _, other := range s.servers {
		if other != s && other.lostData {
			otherCount++
		}
	}
	if otherCount >= s.layout.ReplicaCount/2 {
		return false
	}
	s.logger.Info("data lost", "node", s.id)
	s.count("data loss")
	s.lostData = true
	return true
}

// recordRepairedServers clears lostData where every group has its full number of
// voters again, and the server's own replicas wait for nothing.
func (s *simulation) recordRepairedServers() {
	for _, target := range s.servers {
		if target.lostData && target.process != nil && !target.hasCorruptFile() && s.findUnreadyReplica(target) == "" {
			s.count("data loss repaired under faults")
			target.lostData = false
		}
	}
}

func (s *server) replaceDisk(replacement disk) {
	if s.claimDataLoss() {
		choose(s.simulation, s.kill, s.cutPower)()
		s.disk = replacement.clone()
		s.scheduleStart()
	}
}

func (s *server) corruptSnapshots() {
	if !s.claimDataLoss() {
		return
	}
	if s.drawBool(0.7) {
		s.kill()
		s.scheduleStart()
	}
	for id := range s.disk.files {
		s.disk.files[id] = nil
	}
}

// rollBackBehindPartition cuts off some servers, copies this one's disk, lets
// the rest commit entries, stops them, restores the copy and heals the network.
// The rolled-back server and those that were cut off must not form a quorum.
func (s *server) rollBackBehindPartition() {
	var cutOff []*server
	for range s.layout.ReplicaCount / 2 {
		if other := choose(s.simulation, s.servers[:len(s.layout.Members)]...); other != s {
			cutOff = append(cutOff, other)
			s.network.isolate(other.id, true, true)
		}
	}
	backup := s.disk.clone()
	s.runFor(s.drawDuration(0, 1500*time.Millisecond))
	for _, other := range s.servers {
		if other != s && !slices.Contains(cutOff, other) {
			other.kill()
			other.scheduleStart()
		}
	}
	s.replaceDisk(backup)
	clear(s.network.blocked)
}

// changeMember adds, drains, reassigns or removes this server. A refusal is a valid outcome.
func (s *server) changeMember() {
	p := s.chooseContact(0)
	if p == nil {
		return
	}
	member := core.Member{ID: s.id, Zone: choose(s.simulation, "", "a", "b", "c"), Spare: s.drawBool(0.2), Draining: s.drawBool(0.4)}
	done := func(err error) {
		if err == nil {
			s.count("member changed")
		}
	}
	p.submit(func() {
		if s.drawBool(0.5) || p.core.RemoveMember(s.id, done) != nil {
			_ = p.core.SetMember(choose(s.simulation, member, core.Member{ID: core.NodeID(len(s.servers))}), done)
		}
	})
}
