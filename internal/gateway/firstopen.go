package gateway

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// openWaitTime covers the round trip after which a joiner funds a candidate of its own choice.
const openWaitTime = 80 * time.Millisecond

// firstOpenRetention is the time for which a viewer can release its OpenForPeers.
const firstOpenRetention = 10 * time.Second

// heldOpen is an OpenForPeers that waits for the reply to a FindPeers.
type heldOpen struct {
	protocol.OpenForPeers
	requestID  uint32
	receivedAt time.Duration
	// peers holds the payees once the open is submitted.
	peers []protocol.PeerID
	// isReleased keeps the open from being submitted.
	isReleased bool
}

func newNoPayeeError() *protocol.Error {
	return protocol.Errorf(protocol.CodeNotFound, "the preceding FindPeers gave no uploader that holds the next chunk")
}

// handleOpenForPeers attaches the request to the search that v has just sent.
func (h *hub) handleOpenForPeers(v *viewer, message protocol.RawMessage) *protocol.Error {
	held := &heldOpen{requestID: message.RequestID(), receivedAt: h.now}
	if refusal := message.Decode(&held.OpenForPeers); refusal != nil {
		return refusal
	}
	link := v.membership.tracker
	if link == nil || len(link.requests) == 0 {
		return newNoPayeeError()
	}
	search := &link.requests[len(link.requests)-1]
	if search.peer != v.peer || search.open != nil {
		return newNoPayeeError()
	}
	search.open, v.firstOpen = held, held
	return nil
}

// submitHeldOpen follows the outcome of a search. reply is nil if the tracker gave none.
func (h *hub) submitHeldOpen(v *viewer, held *heldOpen, reply protocol.RawMessage) {
	if held == nil || v.closed {
		return
	}
	var peers protocol.Peers
	refusal := newNoPayeeError()
	if reply != nil && !held.isReleased && reply.Decode(&peers) == nil {
		for _, payee := range held.AssignPayees(peers.Candidates) {
			held.peers = append(held.peers, payee.Peer)
		}
	}
	if len(held.peers) > 0 {
		h.scratch = protocol.AppendMessage(h.scratch[:0], held.requestID, &held.Open)
		refusal = h.forwardLedgerRequest(v, h.scratch)
	} else if len(peers.Candidates) > 0 {
		h.openExpectedUntil = h.now + openWaitTime
	}
	if refusal != nil {
		h.sendRefusal(v, held.requestID, refusal)
	}
}

// releaseFirstOpen gives request the payees that the gateway has assigned to the
// OpenForPeers of v. It reports false if there are none, and then none will be assigned.
func (v *viewer) releaseFirstOpen(request *protocol.ReleaseOpen) bool {
	if held := v.firstOpen; held != nil && held.Session == request.Open.Session {
		held.isReleased, request.Open, request.Peers = true, held.Open, held.peers
	}
	return len(request.Peers) > 0
}
