package gateway

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// openWaitTime covers the round trip after which a joiner funds a candidate of its own choice.
const openWaitTime = 80 * time.Millisecond

// heldOpen is an OpenForPeers that waits for the reply to a FindPeers.
type heldOpen struct {
	protocol.OpenForPeers
	requestID uint32
}

func newNoPayeeError() *protocol.Error {
	return protocol.Errorf(protocol.CodeNotFound, "the preceding FindPeers gave no uploader that holds the next chunk")
}

// handleOpenForPeers attaches the request to the search that v has just sent.
func (h *hub) handleOpenForPeers(v *viewer, message protocol.RawMessage) *protocol.Error {
	held := &heldOpen{requestID: message.RequestID()}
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
	search.open = held
	return nil
}

// submitHeldOpen follows the outcome of a search. reply is nil if the tracker gave none.
func (h *hub) submitHeldOpen(v *viewer, held *heldOpen, reply protocol.RawMessage) {
	if held == nil || v.closed {
		return
	}
	var peers protocol.Peers
	refusal := newNoPayeeError()
	if reply != nil && reply.Decode(&peers) == nil && len(held.AssignPayees(peers.Candidates)) > 0 {
		h.scratch = protocol.AppendMessage(h.scratch[:0], held.requestID, &held.Open)
		refusal = h.forwardLedgerRequest(v, h.scratch)
	} else if len(peers.Candidates) > 0 {
		h.openExpectedUntil = h.now + openWaitTime
	}
	if refusal != nil {
		h.sendRefusal(v, held.requestID, refusal)
	}
}
