package hub

import (
	"cmp"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/protocol"
)

// searcher passes searches to trackers, and their replies to viewers.
type searcher struct{ hub *Hub }

func (s *searcher) handleFindPeers(v *viewer, message protocol.RawMessage) *protocol.Error {
	var request protocol.FindPeers
	decoder := codec.NewDecoder(message.Body())
	request.Transcode(&decoder)
	if refusal := cmp.Or(protocol.ClassifyDecodeError(protocol.TypeFindPeers, decoder.Finish()), v.checkMembership()); refusal != nil {
		return refusal
	}
	s.sendSearch(v, trackerclient.Request{Peer: v.peer, RequestID: message.RequestID(), CandidateCount: request.Count})
	return nil
}

// sendSearch passes search to the tracker of v's title, or else refuses it.
func (s *searcher) sendSearch(v *viewer, search trackerclient.Request) {
	s.hub.swarms.sendMember(v)
	if v.unproven != nil {
		// A tracker searches only for a member, so v is one between these items, during which nobody is introduced to it.
		defer s.hub.trackers.LeaveTracker(&v.membership, v.peer)
	}
	tracker := v.membership.Tracker
	message := protocol.AppendMessage(nil, search.RequestID, &protocol.FindPeers{Count: search.CandidateCount})
	switch refusal := s.forwardTrackerRequest(v, tracker, search, message); {
	case refusal == nil:
	case findJoin(search) != nil:
		s.hub.joins.failJoin(findJoin(search), refusal)
	default:
		s.hub.outbox.sendRefusal(v, search.RequestID, refusal)
	}
}

func newNoTrackerError() *protocol.Error {
	return &protocol.Error{Reason: protocol.CodeUnavailable, RetryAfterMillis: 250, Message: "the gateway cannot reach the title's tracker"}
}

// forwardTrackerRequest passes message, the valid encoding of request, to tracker, which may be nil.
func (s *searcher) forwardTrackerRequest(v *viewer, tracker *trackerclient.Link, request trackerclient.Request, message protocol.RawMessage) *protocol.Error {
	if tracker == nil {
		return newNoTrackerError()
	}
	if refusal := v.checkPendingCount(); refusal != nil {
		return refusal
	}
	s.hub.trackers.SendRequest(tracker, request, message)
	s.hub.outbox.beginRequest(v)
	return nil
}

// completeRequest removes the oldest request of link. The viewer is nil if it has left.
func (s *searcher) completeRequest(link *trackerclient.Link) (v *viewer, request trackerclient.Request) {
	request = link.TakeOldestRequest()
	if v = s.hub.viewers.findViewer(request.Peer); v != nil {
		v.pendingCount--
	}
	return v, request
}

func (s *searcher) deliverTrackerReply(v *viewer, message protocol.RawMessage) {
	if message.Type() == protocol.TypePeers && len(message.Body()) > 0 {
		s.hub.Metrics.Candidates.Add(float64(message.Body()[0]))
	} else if message.Type() == protocol.TypeSeedRange {
		message = filterSeedRange(v, message)
	}
	s.hub.outbox.commitOutput(v, append(s.hub.outbox.beginOutput(v), message...))
}

// postponeFirstSearch reports whether reply gives a joiner no payee while its swarm is still
// moving to its tracker. It then repeats the search after the next step, whereas the viewer
// would do so only seconds later.
func (s *searcher) postponeFirstSearch(v *viewer, search trackerclient.Request, reply protocol.RawMessage) bool {
	if findJoin(search) == nil || !s.hub.trackers.IsMoving(&v.membership, v.peer) {
		return false
	}
	var peers protocol.Peers
	if reply.Decode(&peers) != nil || slices.ContainsFunc(peers.Candidates, holdsNext) {
		return false
	}
	// The search stays pending, which limits the timers of one viewer.
	v.pendingCount++
	time.AfterFunc(trackerclient.ResyncStepInterval, func() {
		s.hub.Update(func() {
			if v := s.hub.viewers.findViewer(search.Peer); v != nil {
				v.pendingCount--
				s.sendSearch(v, search)
			}
		})
	})
	return true
}
