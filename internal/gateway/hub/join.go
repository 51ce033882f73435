package hub

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// A join in joinReleasing asks the ledger up to maxReleaseAttempts times, which outlasts an election.
	maxReleaseAttempts = 8
	releaseRetryDelay  = 2 * time.Second
)

// joinState says which reply a join awaits, and what that reply causes.
type joinState uint8

const (
	// joinSearching awaits the tracker, whose candidates become the payees. No chain is open yet.
	joinSearching joinState = iota
	// joinOpening awaits the ledger, whose commitments go to the viewer.
	joinOpening
	// joinReleasing awaits the ledger for a viewer that has left. The commitments go to their payees.
	joinReleasing
)

// join owns one protocol.Join from its arrival to its outcome, whether or not the connection
// lasts that long. If the gateway itself fails, the viewer repeats the message elsewhere.
type join struct {
	state     joinState
	account   payword.AccountID
	peer      protocol.PeerID
	requestID uint32
	request   protocol.Join
	// delivered belongs to the connection, and outlasts it.
	delivered *joinID
	// unprovenEntry is nil, or the entry that pays for the Join of a sealed login in place of its account.
	unprovenEntry *budget.Account
	// peers is the tracker's reply.
	peers        protocol.Peers
	attemptCount int
}

// joinID identifies a protocol.Join and all its copies.
type joinID struct {
	session  payword.SessionID
	sequence uint32
}

func (j *join) getID() joinID { return joinID{j.request.Open.Session, j.request.Open.Sequence} }

// joinTable holds the joins that await the ledger, by the ID of that request. Those requests
// have gatewayTag, so no viewer can choose a conflicting ID.
type joinTable struct {
	hub *Hub
	// scratch is reused between requests.
	scratch       []byte
	byRequestID   map[uint32]*join
	lastRequestID uint32
}

// findJoin returns nil unless request is the search of a Join.
func findJoin(request trackerclient.Request) *join {
	j, _ := request.Context.(*join)
	return j
}

func (t *joinTable) handleJoin(v *viewer, message protocol.RawMessage) *protocol.Error {
	if v.deliveredJoin == nil {
		v.deliveredJoin = new(joinID)
	}
	j := &join{state: joinSearching, account: v.account.ID, peer: v.peer, requestID: message.RequestID(), delivered: v.deliveredJoin}
	if v.unproven != nil {
		j.unprovenEntry = v.account
	}
	if refusal := message.Decode(&j.request); refusal != nil {
		return refusal
	}
	if refusal := v.checkPendingCount(); refusal != nil {
		return refusal
	}
	t.hub.outbox.beginRequest(v)
	switch {
	case j.request.Release:
		t.submitJoin(j, joinReleasing, nil)
	case v.checkMembership() != nil:
		// The viewer may have left its swarm since an earlier attempt, whose chains it still needs.
		t.submitJoin(j, joinOpening, nil)
	default:
		t.hub.searches.sendSearch(v, trackerclient.Request{Peer: v.peer, RequestID: j.requestID, CandidateCount: j.request.CandidateCount, IsUrgent: true, Context: j})
	}
	return nil
}

// handleJoinCandidates receives the tracker's reply in joinSearching, for the connected viewer v.
func (t *joinTable) handleJoinCandidates(v *viewer, j *join, reply protocol.RawMessage) {
	if refusal := reply.Decode(&j.peers); refusal != nil {
		t.failJoin(j, refusal)
		return
	}
	t.hub.Metrics.Candidates.Add(float64(len(j.peers.Candidates)))
	t.openChains(v, j)
}

// openChains asks the ledger for the chains of j, whose search has ended.
func (t *joinTable) openChains(v *viewer, j *join) {
	if t.hub.hasLoginExpired(v) || !v.peersEnabled {
		// That has happened since the arrival of j, since a search can take seconds while a title moves.
		j.peers = protocol.Peers{}
	}
	t.submitJoin(j, joinOpening, assignPayees(j.request.Open.Chains, j.peers.Candidates))
}

func holdsNext(candidate protocol.Candidate) bool { return candidate.HoldsNext }

// assignPayees gives chains, in order, to the candidates that hold the next chunk, or, if none does,
// to the first candidate. A candidate with protocol.StandingSuspect can get only the first chain. It
// returns the addresses of those payees.
func assignPayees(chains []protocol.ChainRequest, candidates []protocol.Candidate) (payees []protocol.PeerID) {
	hasHolder := slices.ContainsFunc(candidates, holdsNext)
	for index, candidate := range candidates {
		if len(payees) == len(chains) || !candidate.HoldsNext && (hasHolder || index > 0) || candidate.Standing == protocol.StandingSuspect && len(payees) > 0 {
			continue
		}
		chain := &chains[len(payees)]
		if chain.Payee = candidate.Handle; candidate.Standing != protocol.StandingProven {
			chain.Length = min(chain.Length, protocol.UnprovenChainLength)
		}
		payees = append(payees, candidate.Peer)
	}
	return payees
}

// submitJoin moves j to state and asks the ledger. Without payees, the request only obtains
// the chains of an earlier attempt, or keeps a delayed one from opening any.
func (t *joinTable) submitJoin(j *join, state joinState, payees []protocol.PeerID) {
	j.state = state
	j.attemptCount++
	t.lastRequestID = max(t.lastRequestID+1, 1)
	open := wire.OpenAssigned{Open: j.request.Open, Assignment: wire.Assignment{Payer: j.peer, Payees: payees}}
	entry := j.unprovenEntry
	if entry == nil {
		entry = t.hub.Accounts.FindAccount(j.account)
		t.scratch = protocol.AppendMessage(t.scratch[:0], t.lastRequestID, &open)
	} else {
		t.scratch = protocol.AppendMessage(t.scratch[:0], t.lastRequestID, &wire.OpenUnproven{OpenAssigned: open})
	}
	if refusal := t.hub.submitForEntry(entry, j.account.Shard(t.hub.ShardCount), t.scratch); refusal != nil {
		t.failJoin(j, refusal)
		return
	}
	t.byRequestID[t.lastRequestID] = j
}

// handleJoinOpened receives the ledger's reply to a request with gatewayTag, which may be that of a join.
func (t *joinTable) handleJoinOpened(reply protocol.RawMessage) {
	j := t.byRequestID[reply.RequestID()]
	if j == nil {
		return
	}
	delete(t.byRequestID, reply.RequestID())
	v := t.hub.viewers.findViewer(j.peer)
	if v == nil {
		j.state = joinReleasing
	}
	var assigned wire.AssignedOpened
	if refusal := reply.Decode(&assigned); refusal != nil {
		if j.state == joinOpening && j.unprovenEntry != nil && needsProof(refusal) {
			t.repeatWhenProven(v, j)
		} else {
			t.failJoin(j, refusal)
		}
		return
	}
	// The viewer may be paying with chains that another copy of the join has delivered, or that another connection
	// has opened, even if this one seems to be open. So the gateway releases those only at the viewer's request.
	isRecovered := assigned.Payer != j.peer
	if j.state != joinReleasing {
		*j.delivered = j.getID()
	}
	releaseChains := func() { t.hub.releases.releaseCommitments(j.peer, assigned.Payees, assigned.Opened.Results) }
	if j.request.Release || !isRecovered && *j.delivered != j.getID() {
		releaseChains()
	} else if !isRecovered && v != nil && v.unproven != nil {
		v.unproven.releaseChains = releaseChains
	}
	if j.request.Release && isRecovered {
		t.hub.releases.releaseRecovered(j.peer, assigned.Opened.Results)
	}
	t.answerJoin(j, &protocol.Joined{
		Peers: j.peers, Recovered: isRecovered, Payees: assigned.Payees, Opened: assigned.Opened,
		PairingDelayMillis: uint16(t.takePairingDelay(j).Milliseconds()),
	})
}

// needsProof reports whether refusal may concern only a wire.OpenUnproven: copies of the account's headers
// have used up their budget, or the broker has release 0.5.0.
func needsProof(refusal *protocol.Error) bool {
	return refusal.Reason == protocol.CodeRateLimited || refusal.Reason == protocol.CodeMalformed
}

// repeatWhenProven submits j again as an ordinary join, once v has sent its protocol.Proof.
func (t *joinTable) repeatWhenProven(v *viewer, j *join) {
	if v.unproven != nil {
		v.unproven.refusedJoin = j
		return
	}
	j.unprovenEntry = nil
	t.openChains(v, j)
}

// takePairingDelay returns how long the viewer of j waits before it pairs. Only the first join of a new viewer waits.
func (t *joinTable) takePairingDelay(j *join) time.Duration {
	h := t.hub
	if j.state == joinReleasing || !j.request.Open.Urgent || h.now-h.viewers.findViewer(j.peer).connectedAt > maxJoinerAge {
		return 0
	}
	delay := h.surge.takePairingDelay(h.countAudience(), h.now)
	if delay > 0 {
		h.Metrics.DelayedJoins.Inc()
	}
	return delay
}

// failJoin ends j in any state, unless the gateway has to retry for a viewer that has left.
func (t *joinTable) failJoin(j *join, refusal *protocol.Error) {
	if j.state == joinReleasing && refusal.Reason.Retryable() && j.attemptCount < maxReleaseAttempts && !t.hub.closed {
		time.AfterFunc(releaseRetryDelay, func() { t.hub.Update(func() { t.submitJoin(j, joinReleasing, nil) }) })
		return
	}
	t.hub.Metrics.CountRefusal(refusal.Reason)
	t.answerJoin(j, refusal)
}

// answerJoin sends the outcome of j, if its viewer is still connected.
func (t *joinTable) answerJoin(j *join, reply protocol.Message) {
	if v := t.hub.viewers.findViewer(j.peer); v != nil {
		v.pendingCount--
		t.hub.outbox.sendMessage(v, j.requestID, v.selectJoinReply(reply))
		t.hub.outbox.writeCompleteOutput(v)
	}
}
