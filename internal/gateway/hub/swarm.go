package hub

import (
	"cmp"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// swarmRegistrar checks what viewers announce, and keeps their trackers current.
type swarmRegistrar struct {
	hub *Hub
}

func (r *swarmRegistrar) handleAnnounce(v *viewer, message protocol.RawMessage) *protocol.Error {
	// The decoder allocates no string for a title that is unchanged.
	m := &v.membership
	announce := protocol.Announce{Title: m.Announce.Title}
	decoder := codec.NewDecoder(message.Body())
	announce.Transcode(&decoder)
	extension := codec.NewDecoder(message.Extension())
	announce.TranscodeExtension(&extension)
	refusal := protocol.ClassifyDecodeError(protocol.TypeAnnounce, cmp.Or(decoder.Finish(), extension.Err()))
	if refusal == nil && announce.Title != m.Announce.Title {
		refusal = protocol.ValidateTitle(announce.Title)
	}
	if refusal == nil && announce.Title != "" {
		refusal = r.checkAccess(v, &announce)
	}
	if refusal != nil || announce.Title == "" {
		// The viewer no longer plays what it last announced.
		r.leaveSwarm(v)
		return refusal
	}
	if announce.Title != m.Announce.Title {
		r.leaveSwarm(v)
	}
	m.Announce, m.AnnouncedAt, m.Changed = announce, r.hub.now, true
	return nil
}

// checkAccess reports why v may not join the swarm that it announces, if so.
func (r *swarmRegistrar) checkAccess(v *viewer, announce *protocol.Announce) *protocol.Error {
	switch refusal := v.checkTitleAccess(announce.Title); {
	case refusal != nil, !announce.Premium:
		return refusal
	case announce.Entitlement.ExpiresAt <= v.entitlementExpiresAt && !r.hub.hasEntitlementExpired(v):
		// An entitlement that lasts at least as long has already been verified on this connection.
		return nil
	}
	return r.verifyEntitlement(v, announce.Entitlement)
}

// checkTitleAccess reports why v may not exchange title with other viewers, if so.
func (v *viewer) checkTitleAccess(title string) *protocol.Error {
	switch {
	case !v.peersEnabled:
		return protocol.NewError(protocol.CodeDisabled)
	case !v.allowsTitle(title):
		return protocol.Errorf(protocol.CodeForbidden, "the login token does not list title %q", title)
	}
	return nil
}

func (r *swarmRegistrar) verifyEntitlement(v *viewer, entitlement payword.Entitlement) *protocol.Error {
	if entitlement.Account != v.account.ID {
		return protocol.Errorf(protocol.CodeNotEntitled, "the entitlement is for account %v, expected %v", entitlement.Account, v.account.ID)
	}
	key := r.hub.metadata.Parameters.FindPublicKey(entitlement.KeyID)
	if key == nil {
		return protocol.Errorf(protocol.CodeUnknownKey, "the entitlement has key ID %d, which the gateway does not know", entitlement.KeyID)
	}
	if refusal := r.hub.Accounts.Charge(v.account, budget.SwarmResource, budget.SignatureCost); refusal != nil {
		return refusal
	}
	if err := entitlement.Verify(key, r.hub.wallTime); err != nil {
		return protocol.Errorf(protocol.CodeNotEntitled, "%v", err)
	}
	v.entitlementExpiresAt = entitlement.ExpiresAt
	return nil
}

func (h *Hub) hasEntitlementExpired(v *viewer) bool {
	return h.wallTime.Unix() >= v.entitlementExpiresAt
}

func newEntitlementExpiredError(v *viewer) *protocol.Error {
	return protocol.Errorf(protocol.CodeNotEntitled, "the entitlement expired at %s", time.Unix(v.entitlementExpiresAt, 0).UTC().Format(time.RFC3339))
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

// syncMember brings the tracker of v's title up to date, unless v is unproven.
func (r *swarmRegistrar) syncMember(v *viewer) {
	if v.unproven == nil {
		r.sendMember(v)
	}
}

func (r *swarmRegistrar) sendMember(v *viewer) {
	m := &v.membership
	m.Locality = v.locality.Locality
	if r.hub.trackers.AssignTracker(m, v.peer) {
		m.Unlisted = r.mustUnlist(v)
		r.hub.trackers.SendMembership(m, v.peer, v.account.ID, r.hub.now)
	}
}

// leaveSwarm has no effect outside a swarm.
func (r *swarmRegistrar) leaveSwarm(v *viewer) {
	r.hub.trackers.LeaveTracker(&v.membership, v.peer)
	v.membership = trackerclient.Membership{}
}

// mustUnlist reports whether an introduction to v would be wasted.
func (r *swarmRegistrar) mustUnlist(v *viewer) bool {
	return v.unproven != nil || !v.locality.Policy.AllowsUpload() || r.hub.hasLoginExpired(v) ||
		r.hub.now-v.lastReceivedAt >= protocol.IdleTimeout || v.offeredAt != 0 && r.hub.now-v.offeredAt >= offerTimeout
}
