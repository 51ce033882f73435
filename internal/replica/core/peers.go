package core

import "slices"

const (
	reportIntervalTicks = 10
	// peerTimeoutTicks is the silence after which a peer's report is disregarded.
	peerTimeoutTicks = 2*reportIntervalTicks + 4
)

// peer is another node, as seen from this one.
type peer struct {
	id NodeID
	// silentTicks counts from the last message, or from when the peer became known.
	silentTicks int
	// report is the last one received, or nil. It has one element per group.
	report *report
	outbox []Message
	// flushDue is set if outbox must not wait any longer.
	flushDue bool
	// idleTicks counts from the last frame sent.
	idleTicks int
}

func (c *Core) getPeer(id NodeID) *peer {
	for _, p := range c.peers {
		if p.id == id {
			return p
		}
	}
	p := &peer{id: id}
	c.peers = append(c.peers, p)
	return p
}

// addPeers starts contact with each node that the group's membership names.
func (g *group) addPeers() {
	addPeer := func(id NodeID) {
		if id != g.core.config.ID {
			g.core.getPeer(id)
		}
	}
	for _, member := range g.membership.Members {
		addPeer(member.ID)
	}
	for _, replica := range g.membership.Replicas {
		addPeer(replica.ID.Node())
	}
}

// getLiveReport returns the report of a peer that was heard recently, or nil.
func (c *Core) getLiveReport(id NodeID) *report {
	if p := c.getPeer(id); p.silentTicks < peerTimeoutTicks {
		return p.report
	}
	return nil
}

// isDead reports whether the replicas of node id should be rebuilt elsewhere.
func (c *Core) isDead(id NodeID) bool {
	return id != c.config.ID && c.getPeer(id).silentTicks > max(int(c.config.RebuildDelay/TickInterval), peerTimeoutTicks)
}

// send queues message for the end of the current Flush. A deferrable message
// waits up to heartbeatTicks for another, which saves a frame and a wake-up.
// Under load, the only frames are then appends and their acknowledgements.
func (c *Core) send(to NodeID, message Message, deferrable bool) {
	p := c.getPeer(to)
	if HasEntries(message) {
		p.outbox = slices.DeleteFunc(p.outbox, message.(*raftMessage).supersedes)
	}
	p.outbox = append(p.outbox, message)
	p.flushDue = p.flushDue || !deferrable
}

func (c *Core) tickPeers() {
	for _, p := range c.peers {
		p.silentTicks++
		p.idleTicks++
	}
	if c.tickCount%reportIntervalTicks == 0 {
		c.sendReport(true)
	}
}

func (c *Core) flushPeers() {
	if c.reportDue {
		c.reportDue = false
		c.sendReport(false)
	}
	for _, p := range c.peers {
		if p.flushDue || len(p.outbox) > 0 && p.idleTicks >= heartbeatTicks {
			c.host.Send(p.id, p.outbox)
			p.outbox, p.flushDue, p.idleTicks = nil, false, 0
		}
	}
}

func (c *Core) sendReport(deferrable bool) {
	ownReport := c.buildReport()
	for _, p := range c.peers {
		if !c.needsReports(p) {
			continue
		}
		// The report goes first, because it may create the replica that the
		// other messages address. It supersedes a report that still waits.
		p.outbox = slices.DeleteFunc(p.outbox, func(message Message) bool { return message.kind() == kindReport })
		p.outbox = slices.Insert(p.outbox, 0, Message(ownReport))
		p.flushDue = p.flushDue || !deferrable
	}
}

// needsReports is false for a node that has left the cluster and is silent.
func (c *Core) needsReports(p *peer) bool {
	if p.silentTicks < peerTimeoutTicks || findMember(c.members(), p.id) >= 0 {
		return true
	}
	return c.countReplicas(p.id) > 0
}

// countReplicas returns the number of groups in which node has a replica.
func (c *Core) countReplicas(node NodeID) int {
	count := 0
	for _, g := range c.groups {
		if g.membership.findReplica(node).ID != 0 {
			count++
		}
	}
	return count
}

func (c *Core) buildReport() *report {
	result := &report{bootNonce: c.bootNonce, health: c.getHealth(), groups: make([]groupReport, len(c.groups)), tick: uint64(c.tickCount)}
	for _, p := range c.peers {
		if p.report != nil && p.silentTicks < peerTimeoutTicks {
			result.echoes = append(result.echoes, reportEcho{p.report.bootNonce, p.report.tick})
		}
	}
	for index, g := range c.groups {
		entry := &result.groups[index]
		entry.membership = g.membership
		if r := g.replica; r != nil && !r.needsRebuild() {
			entry.replica, entry.current = r.state.ID, r.isCurrent()
			if r.leadership.isServing() {
				entry.servingTerm = r.state.Term
			}
		}
	}
	return result
}

func (c *Core) receiveReport(sender *peer, received *report) {
	if len(received.groups) != len(c.groups) {
		return
	}
	// A peer that has just started learns the state of the cluster at once.
	c.reportDue = c.reportDue || sender.report == nil || sender.report.bootNonce != received.bootNonce
	sender.report = received
	for index, g := range c.groups {
		g.learnMembership(&received.groups[index].membership)
		g.markChanged()
	}
}

// ReportDisconnect tells the Core that a connection from a peer was closed.
// Followers of that peer then skip most of the election timeout. A false alarm
// is harmless, because replicas that still hear the leader refuse the pre-vote.
func (c *Core) ReportDisconnect(id NodeID) {
	for _, g := range c.groups {
		if r := g.replica; r != nil && r.leader.Node() == id {
			r.expireLeaderLease()
		}
	}
}
