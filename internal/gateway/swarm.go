package gateway

import (
	"cmp"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// handleSwarmMessage handles the types that do not go to the ledger.
func (h *hub) handleSwarmMessage(v *viewer, message protocol.RawMessage) *protocol.Error {
	switch message.Type() {
	case protocol.TypeSignal:
		return h.handleSignal(v, message)
	case protocol.TypeAnnounce:
		return h.handleAnnounce(v, message)
	case protocol.TypeFindPeers:
		return h.handleFindPeers(v, message)
	case protocol.TypeJoin:
		return h.handleJoin(v, message)
	case protocol.TypeIssueTicket:
		return h.handleIssueTicket(v, message)
	case protocol.TypeFindSeedRange:
		return h.handleFindSeedRange(v, message)
	case protocol.TypeReleaseOpen:
		return h.handleReleaseOpen(v, message)
	case protocol.TypeOutcomes:
		return h.handleOutcomes(v, message)
	case protocol.TypeReport:
		return h.handleReport(v, message)
	default:
		return protocol.Errorf(protocol.CodeMalformed, "message type %d is not a request", message.Type())
	}
}

func (h *hub) handleAnnounce(v *viewer, message protocol.RawMessage) *protocol.Error {
	// The decoder allocates no string for a title that is unchanged.
	m := &v.membership
	announce := protocol.Announce{Title: m.Announce.Title}
	decoder := codec.NewDecoder(message.Body())
	announce.Transcode(&decoder)
	refusal := protocol.ClassifyDecodeError(protocol.TypeAnnounce, decoder.Finish())
	if refusal == nil && announce.Title != m.Announce.Title {
		refusal = protocol.ValidateTitle(announce.Title)
	}
	if refusal == nil && announce.Title != "" {
		refusal = h.checkAccess(v, &announce)
	}
	if refusal != nil || announce.Title == "" {
		// The viewer no longer plays what it last announced.
		h.leaveSwarm(v)
		return refusal
	}
	if announce.Title != m.Announce.Title {
		h.leaveSwarm(v)
	}
	m.Announce, m.AnnouncedAt, m.Changed = announce, h.now, true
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
	if entitlement.Account != v.account.ID {
		return protocol.Errorf(protocol.CodeNotEntitled, "the entitlement is for account %v, expected %v", entitlement.Account, v.account.ID)
	}
	key := h.metadata.Parameters.FindPublicKey(entitlement.KeyID)
	if key == nil {
		return protocol.Errorf(protocol.CodeUnknownKey, "the entitlement has key ID %d, which the gateway does not know", entitlement.KeyID)
	}
	if refusal := h.accounts.Charge(v.account, budget.SwarmResource, budget.SignatureCost); refusal != nil {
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
	case v.membership.Announce.Title == "":
		return protocol.Errorf(protocol.CodeInvalidArgument, "the request needs an accepted Announce with a title")
	}
	return nil
}

func (h *hub) handleFindPeers(v *viewer, message protocol.RawMessage) *protocol.Error {
	var request protocol.FindPeers
	decoder := codec.NewDecoder(message.Body())
	request.Transcode(&decoder)
	if refusal := cmp.Or(protocol.ClassifyDecodeError(protocol.TypeFindPeers, decoder.Finish()), v.checkMembership()); refusal != nil {
		return refusal
	}
	h.sendSearch(v, trackerclient.Request{Peer: v.peer, RequestID: message.RequestID(), CandidateCount: request.Count})
	return nil
}

// sendSearch passes search to the tracker of v's title, or else refuses it.
func (h *hub) sendSearch(v *viewer, search trackerclient.Request) {
	h.syncMember(v)
	tracker := v.membership.Tracker
	message := protocol.AppendMessage(nil, search.RequestID, &protocol.FindPeers{Count: search.CandidateCount})
	switch refusal := h.forwardTrackerRequest(v, tracker, search, message); {
	case refusal == nil:
	case findJoin(search) != nil:
		h.failJoin(findJoin(search), refusal)
	default:
		h.sendRefusal(v, search.RequestID, refusal)
	}
}

func (h *hub) handleReport(v *viewer, message protocol.RawMessage) *protocol.Error {
	var report protocol.Report
	decoder := codec.NewDecoder(message.Body())
	report.Transcode(&decoder)
	if refusal := protocol.ClassifyDecodeError(protocol.TypeReport, decoder.Finish()); refusal != nil {
		return refusal
	}
	h.accounts.ChargeReport(v.account, &report)
	h.metrics.RecordReport(&report)
	h.deliveries.Add(v.account.ID, v.membership.Announce.Title, &report, h.wallTime)
	if m := &v.membership; report.OriginKiB > 0 && m.Tracker != nil {
		m.OriginKiB, m.Changed = m.OriginKiB+report.OriginKiB, true
	}
	return nil
}
