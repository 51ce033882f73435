package hub

import (
	"encoding/binary"

	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Login is a verified login token.
type Login struct {
	Account payword.AccountID
	Claims  *auth.Claims
}

// NewNoMetadataError returns the refusal of a gateway that has no settings yet.
func NewNoMetadataError() *protocol.Error {
	return &protocol.Error{Reason: protocol.CodeUnavailable, RetryAfterMillis: 1000, Message: "the gateway has not reached a broker since it started"}
}

// authenticator answers each Hello, and binds its connection to an account.
type authenticator struct {
	hub *Hub
}

// handleHello starts the check of a login token, which may need to fetch keys
// and therefore runs in its own goroutine.
func (a *authenticator) handleHello(v *viewer, message protocol.RawMessage) *protocol.Error {
	// Another version may have other fields, so the version is read first.
	if body := message.Body(); len(body) >= 2 && binary.LittleEndian.Uint16(body) != protocol.Version {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "protocol version is %d, expected %d", binary.LittleEndian.Uint16(body), protocol.Version)
	}
	var hello protocol.Hello
	if refusal := message.Decode(&hello); refusal != nil {
		return refusal
	}
	v.verifying = true
	go a.completeHello(v, message.RequestID(), hello.LoginToken)
	return nil
}

// completeHello verifies token, answers the Hello, and then handles the messages
// that followed it. It takes the mutex.
func (a *authenticator) completeHello(v *viewer, requestID uint32, token string) {
	verified, refusal := a.hub.VerifyLogin(token)
	a.hub.Update(func() {
		if v.closed {
			return
		}
		a.answerHello(v, requestID, verified, refusal)
		input := v.deferredInput
		v.verifying, v.deferredInput = false, nil
		a.hub.handleMessages(v, input)
		a.hub.outbox.writeCompleteOutput(v)
	})
}

func (a *authenticator) answerHello(v *viewer, requestID uint32, verified Login, refusal *protocol.Error) {
	if refusal == nil {
		refusal = a.applyLogin(v, verified)
	}
	if refusal == nil {
		a.sendWelcome(v, requestID)
	} else {
		a.hub.refuseRequest(v, requestID, refusal)
	}
}

func (a *authenticator) applyLogin(v *viewer, verified Login) *protocol.Error {
	if v.account == nil {
		if refusal := a.attachAccount(v, verified.Account); refusal != nil {
			return refusal
		}
		a.startAccess(v)
	} else if v.account.ID != verified.Account {
		return protocol.Errorf(protocol.CodeForbidden, "the token is for account %v, but the connection belongs to %v", verified.Account, v.account.ID)
	}
	a.applyClaims(v, verified.Claims)
	return nil
}

func (a *authenticator) applyClaims(v *viewer, claims *auth.Claims) {
	v.loginExpiresAt, v.expiryReported = claims.ExpiresAt.Unix(), false
	v.titleClaims = nil
	if claims.Titles != nil {
		v.titleClaims = &auth.Claims{Titles: claims.Titles}
	}
	if !v.allowsTitle(v.membership.Announce.Title) {
		a.hub.swarms.leaveSwarm(v)
	}
}

func (a *authenticator) attachAccount(v *viewer, id payword.AccountID) *protocol.Error {
	if a.hub.metadata == nil {
		return NewNoMetadataError()
	}
	if refusal := a.checkOccupancy(); refusal != nil {
		return refusal
	}
	entry := a.hub.Accounts.FindAccount(id)
	if entry.ConnectionCount >= a.hub.Settings.MaxAccountConnections {
		return protocol.Errorf(protocol.CodeRateLimited, "the account has %d connections to this gateway, the maximum", entry.ConnectionCount)
	}
	if refusal := a.hub.Accounts.Charge(entry, budget.InputResource, budget.RequestAllowance+int(v.anonymousCost)); refusal != nil {
		return refusal
	}
	a.hub.Accounts.AddConnection(entry)
	v.account, v.heardAt = entry, a.hub.now
	return nil
}

// startAccess follows the first login of v.
func (a *authenticator) startAccess(v *viewer) {
	v.link.ReleaseLease()
	v.locality.Update(a.hub.access.localities)
	v.peersEnabled = a.hub.access.canUsePeers(v)
}

func (h *Hub) hasLoginExpired(v *viewer) bool { return h.wallTime.Unix() >= v.loginExpiresAt }

func (a *authenticator) sendWelcome(v *viewer, requestID uint32) {
	a.hub.outbox.sendMessage(v, requestID, &protocol.Welcome{
		Account: v.account.ID, PeersEnabled: v.peersEnabled, Parameters: a.hub.metadata.Parameters, ICEServers: a.hub.ICEServers,
		HasPollTime: a.hub.FindArrivalDelay != nil,
	})
}
