package gateway

import (
	"cmp"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// maxSignalBacklog is the unsent output above which a viewer receives no signals.
// It is far below maxQueuedBytes, so other viewers cannot get a slow one disconnected.
const maxSignalBacklog = 2 * protocol.MaxFrameSize

// handleSwarmMessage handles the types that do not go to the ledger.
func (h *hub) handleSwarmMessage(v *viewer, message protocol.RawMessage) *protocol.Error {
	switch message.Type() {
	case protocol.TypeSignal:
		return h.handleSignal(v, message)
	case protocol.TypeAnnounce:
		return h.handleAnnounce(v, message)
	case protocol.TypeFindPeers:
		return h.handleFindPeers(v, message)
	case protocol.TypeIssueTicket:
		return h.handleIssueTicket(v, message)
	case protocol.TypeFindSeedRange:
		return h.handleFindSeedRange(v, message)
	case protocol.TypeReport:
		return h.handleReport(v, message)
	default:
		return protocol.Errorf(protocol.CodeMalformed, "message type %d is not a request", message.Type())
	}
}

func (h *hub) handleAnnounce(v *viewer, message protocol.RawMessage) *protocol.Error {
	var announce protocol.Announce
	decoder := codec.NewDecoder(message.Body())
	announce.Code(&decoder)
	refusal := protocol.ClassifyDecodeError(protocol.TypeAnnounce, decoder.Finish())
	if refusal == nil && announce.Title != "" {
		refusal = h.checkAccess(v, &announce)
	}
	if refusal != nil {
		// The viewer no longer plays what it last announced.
		h.tracker.Remove(&v.member)
		return refusal
	}
	h.tracker.Announce(&v.member, &announce, h.now)
	return nil
}

// checkAccess reports why v may not join the swarm that it announces, if so.
func (h *hub) checkAccess(v *viewer, announce *protocol.Announce) *protocol.Error {
	switch {
	case !v.peersEnabled:
		return protocol.NewError(protocol.CodeDisabled)
	case !v.allowsTitle(announce.Title):
		return protocol.Errorf(protocol.CodeForbidden, "the login token does not list title %q", announce.Title)
	case !announce.Premium:
		return nil
	case announce.Entitlement.ExpiresAt <= v.entitlementExpiresAt && !h.hasEntitlementExpired(v):
		// The connection has already proved as much as this entitlement could.
		return nil
	}
	return h.verifyEntitlement(v, announce.Entitlement)
}

func (h *hub) verifyEntitlement(v *viewer, entitlement payword.Entitlement) *protocol.Error {
	if entitlement.Account != v.account.id {
		return protocol.Errorf(protocol.CodeNotEntitled, "the entitlement is for account %v, expected %v", entitlement.Account, v.account.id)
	}
	key := h.metadata.Parameters.FindPublicKey(entitlement.KeyID)
	if key == nil {
		return protocol.Errorf(protocol.CodeUnknownKey, "the entitlement has key ID %d, which the gateway does not know", entitlement.KeyID)
	}
	if refusal := h.charge(v.account, swarmResource, signatureCost); refusal != nil {
		return refusal
	}
	if err := entitlement.Verify(key, h.wallTime); err != nil {
		return protocol.Errorf(protocol.CodeNotEntitled, "%v", err)
	}
	v.entitlementExpiresAt = entitlement.ExpiresAt
	return nil
}

func (h *hub) hasEntitlementExpired(v *viewer) bool {
	return h.wallTime.Unix() >= v.entitlementExpiresAt
}

// checkMembership refuses a request that needs a swarm, unless v is in one.
func (v *viewer) checkMembership() *protocol.Error {
	switch {
	case !v.peersEnabled:
		return protocol.NewError(protocol.CodeDisabled)
	case v.member.Title() == "":
		return protocol.Errorf(protocol.CodeInvalidArgument, "the request needs an accepted Announce with a title")
	}
	return nil
}

func (h *hub) handleFindPeers(v *viewer, message protocol.RawMessage) *protocol.Error {
	var request protocol.FindPeers
	decoder := codec.NewDecoder(message.Body())
	request.Code(&decoder)
	if refusal := cmp.Or(protocol.ClassifyDecodeError(protocol.TypeFindPeers, decoder.Finish()), v.checkMembership()); refusal != nil {
		return refusal
	}
	count := min(int(request.Count), protocol.MaxPeersPerReply)
	h.candidates = h.tracker.FindCandidates(h.candidates[:0], &v.member, count, h.now)
	h.metrics.candidates.Add(float64(len(h.candidates)))

	reply := protocol.Peers{Candidates: h.candidates}
	encoder := codec.NewEncoder(protocol.BeginMessage(h.beginOutput(v), protocol.TypePeers, message.RequestID()))
	reply.Code(&encoder)
	h.commitOutput(v, protocol.FinishMessage(encoder.Buffer(), len(v.output)))
	return nil
}

// handleSignal relays a signal under the sender's authenticated identity. If it
// cannot, the sender receives SignalGone, which does not reveal the cause.
func (h *hub) handleSignal(v *viewer, message protocol.RawMessage) *protocol.Error {
	var signal protocol.Signal
	decoder := codec.NewDecoder(message.Body())
	signal.Code(&decoder)
	if refusal := protocol.ClassifyDecodeError(protocol.TypeSignal, decoder.Finish()); refusal != nil {
		return refusal
	}
	if signal.Kind < protocol.SignalOffer || signal.Kind >= protocol.SignalGone {
		return protocol.Errorf(protocol.CodeInvalidArgument, "signal kind is %d, expected %d to %d", signal.Kind, protocol.SignalOffer, protocol.SignalGone-1)
	}
	receiverID := signal.Peer
	signal.Peer, signal.Account = v.member.Peer, v.account.id
	admitted, refusal := h.admitSignal(v, h.viewers.findViewer(receiverID), &signal)
	if admitted {
		h.metrics.signals[signal.Kind].Inc()
		h.sendSignal(h.viewers.findViewer(receiverID), &signal)
	} else {
		h.metrics.signals[protocol.SignalGone].Inc()
		h.sendSignal(v, &protocol.Signal{Peer: receiverID, Kind: protocol.SignalGone})
	}
	return refusal
}

// admitSignal applies the rules of each kind of signal. receiver may be nil.
func (h *hub) admitSignal(sender, receiver *viewer, signal *protocol.Signal) (admitted bool, refusal *protocol.Error) {
	if receiver == nil || receiver == sender || receiver.account == nil || h.hasLoginExpired(receiver) ||
		len(receiver.output)+receiver.link.countQueuedBytes() > maxSignalBacklog {
		return false, nil
	}
	switch signal.Kind {
	case protocol.SignalOffer:
		if !sender.member.CanReach(&receiver.member) {
			return false, nil
		}
		if refusal := h.charge(sender.account, offerResource, 1); refusal != nil || !receiver.signals.admitSignal(signal, h.now) {
			return false, refusal
		}
		h.beginHold(sender)
		sender.awaitsAnswer = true
		if receiver.offeredAt == 0 {
			receiver.offeredAt = h.now
		}
		return true, nil
	case protocol.SignalRelease:
		return isReleaseFor(signal, receiver.account.id) && receiver.signals.admitSignal(signal, h.now), nil
	default:
		admitted = sender.signals.takeOffer(receiver.member.Peer)
		receiver.awaitsAnswer = receiver.awaitsAnswer && !admitted
		return admitted, nil
	}
}

// isReleaseFor reports whether signal carries a commitment from its sender to payee.
// The payee checks the signature.
func isReleaseFor(signal *protocol.Signal, payee payword.AccountID) bool {
	var commitment payword.Commitment
	return codec.Decode(signal.Payload, &commitment) == nil && commitment.Terms.Payer == signal.Account && commitment.Terms.Payee.Account == payee
}

// sendSignal is sendMessage without its allocations.
func (h *hub) sendSignal(v *viewer, signal *protocol.Signal) {
	encoder := codec.NewEncoder(protocol.BeginMessage(h.beginOutput(v), protocol.TypeSignal, 0))
	signal.Code(&encoder)
	h.commitOutput(v, protocol.FinishMessage(encoder.Buffer(), len(v.output)))
}

func (h *hub) handleReport(v *viewer, message protocol.RawMessage) *protocol.Error {
	var report protocol.Report
	decoder := codec.NewDecoder(message.Body())
	report.Code(&decoder)
	if refusal := protocol.ClassifyDecodeError(protocol.TypeReport, decoder.Finish()); refusal != nil {
		return refusal
	}
	h.chargeReport(v.account, &report)
	h.metrics.recordReport(&report)
	h.tracker.RecordOriginBytes(&v.member, report.OriginKiB, h.now)
	return nil
}
