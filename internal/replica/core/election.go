package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
)

// The library draws its election timeout from crypto/rand, which no seed can
// reproduce. So only leaders tick Raft, and followers run the timer below.
const (
	heartbeatTicks = 2
	// electionTicks is the period of a leader's quorum check.
	electionTicks = 10
	// campaignTicks is the silence after which the most preferred follower campaigns.
	campaignTicks = 8
	// leaseTicks is the silence after which a follower grants votes.
	leaseTicks = campaignTicks - 2
	// rankDelayTicks separates the campaigns of replicas by placement rank,
	// which avoids split votes and elects the preferred leader directly.
	rankDelayTicks = 2
	// missingFilesDelayTicks lets a replica with all its files campaign first. One that lacks
	// files must still campaign in the end, because it may have the only complete log.
	missingFilesDelayTicks = 20
	// campaignRetryTicks is the least time between two campaigns.
	campaignRetryTicks = 4
	// maxCampaignRetryTicks bounds the back-off between failed campaigns.
	maxCampaignRetryTicks = 40
)

type electionTimer struct {
	// silentTicks counts from the last message of a leader.
	silentTicks int
	// holdTicks is the time left before the next campaign is allowed.
	holdTicks int
	// voteCount is the number of votes cast since the last message of a leader.
	voteCount int
	// lostLeader is the leader that has become silent, or 0. No campaign waits for its rank.
	lostLeader NodeID
	// isHandover is true if the last campaign was at the request of the leader.
	isHandover bool
}

// postponeCampaign gives the candidate that just received this replica's vote
// time to win. The time grows, so that elections also succeed on slow disks.
func (t *electionTimer) postponeCampaign() {
	t.voteCount++
	t.holdTicks = max(t.holdTicks, min(2*campaignRetryTicks*t.voteCount, maxCampaignRetryTicks))
}

func (r *replica) recordLeaderContact(term uint64) {
	if term >= r.state.Term {
		r.election = electionTimer{}
	}
}

func (r *replica) expireLeaderLease() {
	if r.node != nil && r.leadership == nil {
		r.election.silentTicks = max(r.election.silentTicks, leaseTicks)
		r.election.lostLeader = cmp.Or(r.leader.Node(), r.election.lostLeader)
		_ = r.node.ForgetLeader() // never fails
		r.group.markChanged()
	}
}

func (r *replica) tickElection() {
	timer := &r.election
	timer.silentTicks++
	if timer.silentTicks >= leaseTicks && r.leader != 0 {
		r.expireLeaderLease()
	}
	if timer.holdTicks > 0 {
		timer.holdTicks--
		return
	}
	if timer.silentTicks < campaignTicks || !r.canCampaign() || !r.group.isSynced() {
		return
	}
	placed := r.core.placement[r.group.id]
	rank := getRank(placed, r.core.config.ID)
	if getRank(placed, timer.lostLeader) < rank {
		rank--
	}
	delayTicks := campaignTicks + rank*rankDelayTicks
	if r.lacksFiles() {
		delayTicks += missingFilesDelayTicks
	}
	if timer.silentTicks >= delayTicks {
		timer.holdTicks = campaignRetryTicks + r.core.config.Random.IntN(campaignRetryTicks)
		timer.isHandover = false
		r.group.adoptStoredPromotion()
		_ = r.node.Campaign() // never fails
	}
}

// getRank returns the index of node in placed, or len(placed) if it is absent.
func getRank(placed []Member, node NodeID) int {
	if index := findMember(placed, node); index >= 0 {
		return index
	}
	return len(placed)
}

func (r *replica) canCampaign() bool {
	return r.state.Floor == Position{} && r.applier.loaded && r.core.getHealth() != failed
}

// isCountingQuorum reports whether the replica is a leader or a candidate.
func (r *replica) isCountingQuorum() bool {
	return r.node != nil && slices.Contains([]raft.StateType{raft.StateLeader, raft.StateCandidate}, r.node.BasicStatus().RaftState)
}

func (r *replica) changeRole(state *raft.SoftState) {
	r.leader = ReplicaID(state.Lead)
	if state.RaftState != raft.StateLeader {
		r.endLeadership()
	} else if r.leadership == nil {
		r.leadership = &leadership{
			replica: r, firstIndex: r.state.LastIndex, lastIndex: r.state.LastIndex,
			startTick: r.core.tickCount, responseTicks: map[NodeID]int{},
		}
		r.group.logInfo("leadership acquired", "term", r.state.Term)
	}
}

func (r *replica) endLeadership() {
	if l := r.leadership; l != nil {
		r.leadership, r.election = nil, electionTimer{}
		l.failRequests(NotLeaderError{Group: r.group.id, Leader: r.leader.Node()})
		r.group.logInfo("leadership ended", "term", r.state.Term)
	}
}
