package hub

import (
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// receiveFrame handles the messages of one frame from v. It does not retain frame.
func (h *Hub) receiveFrame(v *viewer, frame []byte) {
	h.Metrics.ReceivedFrames.Inc()
	if v.unproven != nil {
		frame = h.sealedLogins.proveViewer(v, frame)
	}
	if v.account != nil {
		// Before the login, input does not postpone the timeout.
		v.lastReceivedAt, v.pinged, v.offeredAt, v.unansweredOfferCount = h.now, false, 0, 0
		v.heardAt = h.now
	}
	h.handleMessages(v, frame)
}

// chargeInput charges for work that v has caused, and reports whether v is still open.
// Work that has been done cannot be refused, so an excess ends the connection.
func (h *Hub) chargeInput(v *viewer, cost int) bool {
	var refusal *protocol.Error
	if v.isLoggedIn() {
		refusal = h.Accounts.Charge(v.account, budget.InputResource, cost)
	} else if v.anonymousCost += int32(cost); v.anonymousCost > budget.AnonymousAllowance {
		refusal = protocol.Errorf(protocol.CodeTooLarge, "more than %d bytes of input precede the login", budget.AnonymousAllowance)
	}
	if refusal != nil && !v.closed {
		h.rejectViewer(v, 0, refusal)
	}
	return !v.closed
}

func (h *Hub) handleMessages(v *viewer, input []byte) {
	for len(input) > 0 && h.chargeInput(v, budget.ParseCost) {
		message, rest, refusal := protocol.SplitMessage(input)
		switch {
		case refusal != nil:
			h.rejectViewer(v, 0, refusal)
		case !v.verifying:
			h.handleMessage(v, message)
		case len(v.deferredInput)+len(message) > maxDeferredInputSize:
			h.rejectViewer(v, 0, protocol.Errorf(protocol.CodeTooLarge, "more than %d bytes follow an unanswered Hello", maxDeferredInputSize))
		default:
			v.deferredInput = append(v.deferredInput, message...)
			// This message also applies to the Welcome, which precedes the deferred input.
			v.acceptsExtensions = v.acceptsExtensions || message.Type() == protocol.TypeAcceptExtensions
		}
		input = rest
	}
	if v.membership.Changed {
		h.swarms.syncMember(v)
	}
}

func (h *Hub) handleMessage(v *viewer, message protocol.RawMessage) {
	h.Metrics.Messages[message.Type()].Inc()
	var refusal *protocol.Error
	if v.account != nil {
		refusal = h.Accounts.ChargeMessage(v.account, message)
	}
	switch {
	case refusal != nil:
	case message.Type() == protocol.TypeHello:
		refusal = h.logins.handleHello(v, message)
	case v.account == nil:
		refusal = protocol.Errorf(protocol.CodeUnauthenticated, "the first message has type %d, expected Hello (%d)", message.Type(), protocol.TypeHello)
	case message.Type() == protocol.TypePong:
	case message.Type() == protocol.TypeAcceptExtensions:
		refusal = message.Decode(&v.preferences)
		v.acceptsExtensions = true
	case message.Type() == protocol.TypeGetPollTime:
		refusal = h.handleGetPollTime(v, message)
	case message.Type() == protocol.TypeGetDirectory:
		refusal = h.logins.handleGetDirectory(v, message)
	case h.hasLoginExpired(v):
		refusal = protocol.NewError(protocol.CodeLoginExpired)
	case budget.IsLedgerRequest(message):
		refusal = h.forwardLedgerRequest(v, message)
	default:
		refusal = h.handleSwarmMessage(v, message)
	}
	if refusal != nil {
		h.refuseRequest(v, message.RequestID(), refusal)
	}
}

// handleSwarmMessage handles the types that do not go to the ledger.
func (h *Hub) handleSwarmMessage(v *viewer, message protocol.RawMessage) *protocol.Error {
	switch message.Type() {
	case protocol.TypeSignal:
		return h.signals.handleSignal(v, message)
	case protocol.TypeAnnounce:
		return h.swarms.handleAnnounce(v, message)
	case protocol.TypeFindPeers:
		return h.searches.handleFindPeers(v, message)
	case protocol.TypeJoin:
		return h.joins.handleJoin(v, message)
	case protocol.TypeIssueTicket:
		return h.tickets.handleIssueTicket(v, message)
	case protocol.TypeIssueTitleTicket:
		return h.tickets.handleIssueTitleTicket(v, message)
	case protocol.TypeFindSeedRange:
		return h.searches.handleFindSeedRange(v, message)
	case protocol.TypeReleaseOpen:
		return h.releases.handleReleaseOpen(v, message)
	case protocol.TypeOutcomes:
		return h.swarms.handleOutcomes(v, message)
	case protocol.TypeReport, protocol.TypePackedReport:
		return h.reports.handleReport(v, message)
	default:
		return protocol.Errorf(protocol.CodeMalformed, "message type %d is not a request", message.Type())
	}
}

// refuseRequest sends refusal. It also ends a connection that has no login.
func (h *Hub) refuseRequest(v *viewer, requestID uint32, refusal *protocol.Error) {
	if v.account == nil {
		h.rejectViewer(v, requestID, refusal)
	} else if h.chargeInput(v, budget.ReplyCost) {
		h.outbox.sendRefusal(v, requestID, refusal)
	}
}

func (h *Hub) forwardLedgerRequest(v *viewer, message protocol.RawMessage) *protocol.Error {
	if refusal := v.checkPendingCount(); refusal != nil {
		return refusal
	}
	shard, refusal := wire.RouteRequest(message, v.account.ID, h.ShardCount)
	if refusal == nil {
		refusal = h.SubmitRequest(shard, v.account.ID, message, uint64(v.peer))
	}
	if refusal == nil {
		h.outbox.beginRequest(v)
	}
	return refusal
}

// submitForAccount sends a ledger request with gatewayTag, and charges account for it.
func (h *Hub) submitForAccount(account payword.AccountID, shard uint16, message protocol.RawMessage) *protocol.Error {
	return h.submitForEntry(h.Accounts.FindAccount(account), shard, message)
}

func (h *Hub) submitForEntry(entry *budget.Account, shard uint16, message protocol.RawMessage) *protocol.Error {
	if h.closed {
		return protocol.Errorf(protocol.CodeUnavailable, "the gateway is stopping")
	}
	if refusal := h.Accounts.ChargeMessage(entry, message); refusal != nil {
		return refusal
	}
	return h.SubmitRequest(shard, entry.ID, message, gatewayTag)
}

// DeliverReplies passes the brokers' replies to the viewers that are still
// connected. It takes the mutex.
func (h *Hub) DeliverReplies(replies []router.Reply) {
	h.Update(func() {
		due := h.outbox.dueViewers[:0]
		for _, reply := range replies {
			h.viewers.prefetchViewer(protocol.PeerID(reply.Tag))
		}
		for _, reply := range replies {
			if reply.Tag == gatewayTag {
				h.joins.handleJoinOpened(reply.Message)
				continue
			}
			if len(h.releases.releasedOpens) > 0 {
				h.releases.releaseOpened(protocol.PeerID(reply.Tag), reply.Message)
			}
			v := h.viewers.findViewer(protocol.PeerID(reply.Tag))
			if v == nil {
				continue
			}
			v.pendingCount--
			if reply.Message.Type() == protocol.TypeError && len(reply.Message.Body()) > 0 {
				h.Metrics.CountRefusal(protocol.Code(reply.Message.Body()[0]))
			}
			h.outbox.sendLedgerReply(v, reply.Message)
			// The process is awake anyway, and a complete frame gains nothing from the
			// next tick. Its viewer's next request can then join the next batch window.
			if !v.awaitsReplies() {
				due = append(due, v)
			}
		}
		h.outbox.writeOutputs(due)
	})
}
