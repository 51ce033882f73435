package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

const (
	// convergenceTimeout limits each wait of a healed cluster.
	convergenceTimeout = 30 * time.Second
	// failoverTimeout limits the time from the loss of a node until every group commits again.
	failoverTimeout = 1500 * time.Millisecond
	pollInterval    = 100 * time.Millisecond
)

func (s *simulation) healCluster() {
	s.logger.Info("heal")
	s.faultsActive = false
	clear(s.network.blocked)
	for _, target := range s.servers {
		target.diskFull, target.slowSyncDelay = false, 0
		if target.disk.namesCorruptFile() {
			target.kill() // only a start detects the damage
		}
		if p := target.process; p != nil {
			p.resume()
		}
	}
	s.startAllServers()
}

// waitUntil runs until findUnmetCondition returns "", and fails with its last result after timeout.
func (s *simulation) waitUntil(timeout time.Duration, findUnmetCondition func() string) {
	deadline := s.now + timeout
	for unmet := findUnmetCondition(); unmet != ""; unmet = findUnmetCondition() {
		if s.now >= deadline {
			var statuses strings.Builder
			for _, target := range s.servers {
				if target.process != nil {
					fmt.Fprintf(&statuses, "\n%+v", target.process.core.Status())
				}
			}
			s.failf("no progress within %v: %s%s", timeout, unmet, &statuses)
		}
		s.runFor(pollInterval)
	}
}

// findLeader returns the process that serves group in the highest term, and
// its status, or nil.
func (s *simulation) findLeader(group core.GroupID) (leader *process, status core.GroupStatus) {
	for _, candidate := range s.servers {
		if p := candidate.process; p != nil && p.shards[group].leader == p.id {
			if candidateStatus := p.core.Status().Groups[group]; candidateStatus.Term > status.Term {
				leader, status = p, candidateStatus
			}
		}
	}
	return leader, status
}

// findUnreadyReplica describes a group that lacks a leader or voters, or in
// which the running server target cannot play its part. It returns "" if there is none.
func (s *simulation) findUnreadyReplica(target *server) string {
	for _, status := range target.process.core.Status().Groups {
		leader, leaderStatus := s.findLeader(status.Group)
		switch {
		case leader == nil:
			return fmt.Sprintf("group %d has no leader", status.Group)
		case len(leaderStatus.Voters) != s.layout.ReplicaCount || len(leaderStatus.Learners) > 0:
			return fmt.Sprintf("group %d has voters %v and learners %v", status.Group, leaderStatus.Voters, leaderStatus.Learners)
		case !slices.Contains(leaderStatus.Voters, target.id):
			if status.Role != "absent" {
				return fmt.Sprintf("node %d keeps an obsolete replica of group %d", target.id, status.Group)
			}
		case status.WaitReason != "" || status.Role == "absent" || status.Term != leaderStatus.Term:
			return fmt.Sprintf("node %d is not ready in group %d: %s", target.id, status.Group, status.WaitReason)
		}
	}
	return ""
}

// findUnreadyServer is findUnreadyReplica for all servers. It also requires
// that only members that are not draining host replicas.
func (s *simulation) findUnreadyServer() string {
	for _, target := range s.servers {
		if unmet := s.findUnreadyReplica(target); unmet != "" {
			return unmet
		}
	}
	leader, _ := s.findLeader(0)
	status := leader.core.Status()
	for _, group := range status.Groups {
		for _, voter := range group.Voters {
			if !slices.ContainsFunc(status.Members, func(member core.Member) bool { return member.ID == voter && !member.Draining }) {
				return fmt.Sprintf("node %d is not drained of group %d", voter, group.Group)
			}
		}
	}
	return ""
}

// checkConvergence requires that all replicas are in place, and that each
// applies all entries that have ever been committed.
func (s *simulation) checkConvergence() {
	var expectedCounts []uint64
	for _, h := range s.checker.histories {
		expectedCounts = append(expectedCounts, uint64(len(h.digests)))
	}
	s.waitUntil(convergenceTimeout, func() string {
		for _, target := range s.servers {
			for group, shard := range target.process.shards {
				if target.process.core.HasState(core.GroupID(group)) && shard.machine.progress.EntryCount <= expectedCounts[group] {
					return fmt.Sprintf("node %d has not applied entry %d of group %d", target.id, expectedCounts[group]+1, group)
				}
			}
		}
		return s.findUnreadyServer()
	})
}

// checkFinalBalances stops the clients, waits until all escrow is settled, and
// compares every account with the model.
func (s *simulation) checkFinalBalances() {
	s.workload.active = false
	s.runFor(pollInterval)
	var shards []*ledger.Shard
	s.waitUntil(convergenceTimeout, func() string {
		shards = nil
		for group := range core.GroupID(s.layout.GroupCount) {
			leader, _ := s.findLeader(group)
			if leader == nil {
				return fmt.Sprintf("group %d has no leader", group)
			}
			m := leader.shards[group].machine
			if status := m.shard.Status(); status.OpenChainCount != 0 || m.progress.EntryCount != uint64(len(s.checker.histories[group].digests)) {
				return fmt.Sprintf("shard %d has %d open chains after %d entries", group, status.OpenChainCount, status.EntryCount)
			}
			shards = append(shards, m.shard)
		}
		return ""
	})
	var reports []ledger.Report
	for index, shard := range shards {
		for _, c := range s.workload.clients[index] {
			balance := shard.Balance(c.id)
			if s.checker.model.checkBalance(c.id, balance); balance.Escrow != 0 {
				s.failf("account %v has %d in escrow, and no open chain", c.id, balance.Escrow)
			}
		}
		snapshot := shard.Snapshot()
		reports = append(reports, snapshot.Report())
		snapshot.Release()
	}
	if audit := ledger.Audit(reports, reports); !audit.Balanced {
		s.failf("audit failed: %v", audit.Violations)
	}
}

// runLastScenario tests a failure from which only a fully repaired cluster recovers.
func (s *simulation) runLastScenario() {
	if s.layout.ReplicaCount > 1 {
		s.workload.active = true
		choose(s, s.checkFailover, s.checkFailover, s.checkSlowDisk)()
	}
}

// waitForAcknowledgement waits until group acknowledges a new proposal.
func (s *simulation) waitForAcknowledgement(timeout time.Duration, group core.GroupID) {
	acknowledged := false
	s.waitUntil(timeout, func() string {
		if acknowledged {
			return ""
		}
		for _, target := range s.servers {
			if p := target.process; p != nil && p.shards[group].leader == p.id {
				r := s.newRequest(group)
				r.operations[0].acknowledge = func(*ledger.Result) { acknowledged = true }
				p.step(func() { p.propose(r) })
			}
		}
		return fmt.Sprintf("group %d acknowledges no proposal", group)
	})
}

// chooseSettledLeader waits until placement has settled and the last delayed
// messages and degraded periods have passed, and returns a group and its leader.
func (s *simulation) chooseSettledLeader() (core.GroupID, *process) {
	s.runFor(maxLateDelay)
	s.checkConvergence()
	group := core.GroupID(s.random.IntN(s.layout.GroupCount))
	leader, _ := s.findLeader(group)
	return group, leader
}

// checkSlowDisk requires that a leader with slow syncs hands over permanently, and
// that its group keeps committing faster than that disk could.
func (s *simulation) checkSlowDisk() {
	group, slow := s.chooseSettledLeader()
	s.logger.Info("slow disk", "group", group, "target", slow.id)
	s.count("slow leader")
	slow.slowSyncDelay = s.drawDuration(500*time.Millisecond, time.Second)
	for start := s.now; s.now < start+8*time.Second; {
		s.waitForAcknowledgement(400*time.Millisecond, group)
		if s.now > start+5*time.Second && slow.shards[group].leader == slow.id {
			s.failf("node %d leads group %d after %v of syncs that take %v", slow.id, group, s.now-start, slow.slowSyncDelay)
		}
	}
}

func (s *simulation) checkFailover() {
	group, leader := s.chooseSettledLeader()
	s.logger.Info("failover", "group", group, "target", leader.id)
	s.count("failover")
	choose(s,
		leader.cutPower,
		func() { leader.paused = true },
		func() { s.network.isolate(leader.id, true, true) },
		func() { leader.shards[group].busyUntil = s.now + time.Hour },
		func() { leader.diskHungUntil = s.now + time.Hour })()
	s.waitForAcknowledgement(failoverTimeout, group)
}
