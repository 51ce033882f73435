package hub

import (
	"errors"

	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/protocol/loginseal"
)

// A proxy may log the upgrade request, so the sender of a sealed login may be anybody. Until its
// protocol.Proof, a connection is unproven: it runs the sealed messages and no others, gets only sealed
// frames, is in no swarm, and uses none of its account's ordinary budget or connections.
//
// A sealed login that fails any check is declined, and never refused. The viewer then repeats its first
// frame after the upgrade, so copies of a header can cost it one round trip, but cannot keep it out.
const (
	// maxUnprovenCount and maxUnprovenOccupancy keep a whole log of headers from displacing viewers.
	// A process completes about 2,000 handshakes a second, and a viewer's Proof follows within a second.
	maxUnprovenCount     = 2048
	maxUnprovenOccupancy = 0.9
)

// SealedLogin is a login from an upgrade request that the hub has admitted, and the state of its
// connection while that is unproven.
type SealedLogin struct {
	recipient *loginseal.Recipient
	login     Login
	helloID   uint32
	// messages follow the Hello.
	messages []byte
	// releaseChains is nil, unless a sealed frame has carried chains that this connection has opened.
	releaseChains func()
	// refusedJoin is nil, or the join that a broker accepts only after the Proof.
	refusedJoin *join
}

// sealedLogins admits sealed logins, and proves their connections.
type sealedLogins struct {
	hub           *Hub
	unprovenCount int
}

// isLoggedIn is false for an unproven connection.
func (v *viewer) isLoggedIn() bool { return v.account != nil && v.unproven == nil }

// AdmitSealedLogin returns nil if it declines sealedLogin. It may block, and takes the mutex.
func (h *Hub) AdmitSealedLogin(sealedLogin []byte) *SealedLogin {
	admitted, outcome := h.sealedLogins.openLogin(sealedLogin)
	if outcome == telemetry.SealAccepted && !h.sealedLogins.chargeLogin(admitted.login) {
		admitted, outcome = nil, telemetry.SealLimited
	}
	h.Metrics.SealedLogins[outcome].Inc()
	return admitted
}

// openLogin decrypts and verifies sealedLogin. It needs no mutex.
func (s *sealedLogins) openLogin(sealedLogin []byte) (*SealedLogin, telemetry.SealOutcome) {
	frame, recipient, err := loginseal.OpenLogin(s.hub.GatewayKeys, sealedLogin)
	if errors.Is(err, loginseal.ErrUnknownKey) {
		return nil, telemetry.SealUnknownKey
	} else if err != nil {
		return nil, telemetry.SealMalformed
	}
	divided := protocol.DivideFirstFrame(frame)
	if divided == nil || len(divided.Remainder) > 0 {
		return nil, telemetry.SealMalformed
	}
	message, rest, _ := protocol.SplitMessage(frame) // DivideFirstFrame has split it before.
	var hello protocol.Hello
	if message.Decode(&hello) != nil || hello.Version != protocol.Version {
		return nil, telemetry.SealMalformed
	}
	login, refusal := s.hub.VerifyLogin(hello.LoginToken)
	if refusal != nil {
		return nil, telemetry.SealInvalidToken
	}
	if !isDeduplicated(&divided.Join, login) {
		return nil, telemetry.SealUndated
	}
	return &SealedLogin{recipient: recipient, login: login, helloID: message.RequestID(), messages: rest}, telemetry.SealAccepted
}

// isDeduplicated reports whether the ledger recognizes every later copy of join. It may forget a session whose
// name has a time in the future, and only the token's issue time shows a copy that the name's time was not.
func isDeduplicated(join *protocol.Join, login Login) bool {
	session, issuedAt := join.Open.Session, login.Claims.IssuedAt
	return !session.IsClientSession() || issuedAt != nil && session.ClientTime() <= issuedAt.Unix()
}

// chargeLogin reports whether the gateway and the account have room for an unproven connection. It takes the mutex.
func (s *sealedLogins) chargeLogin(login Login) bool {
	h := s.hub
	h.Lock()
	defer h.Unlock()
	if h.metadata == nil || s.unprovenCount >= maxUnprovenCount || h.getOccupancy() > maxUnprovenOccupancy {
		return false
	}
	entry := h.Accounts.FindAccount(login.Account)
	return entry.ConnectionCount < h.Settings.MaxAccountConnections && h.Accounts.Charge(entry, budget.UnprovenResource, 1) == nil
}

// startLogin makes the new viewer v unproven, and runs the messages of admitted.
func (s *sealedLogins) startLogin(v *viewer, admitted *SealedLogin) {
	if v.closed {
		return
	}
	h := s.hub
	s.unprovenCount++
	// This entry is in no table. The charge of chargeLogin covers the few messages that use it.
	v.unproven, v.account = admitted, &budget.Account{ID: admitted.login.Account}
	h.logins.startAccess(v)
	h.logins.applyClaims(v, admitted.login.Claims)
	v.acceptsExtensions = true
	h.Metrics.Messages[protocol.TypeHello].Inc()
	h.logins.sendWelcome(v, admitted.helloID)
	h.handleMessages(v, admitted.messages)
	admitted.login.Claims, admitted.messages = nil, nil
	h.outbox.writeCompleteOutput(v)
}

// sealFrame returns what the link of the unproven viewer v sends in place of frame.
func (*sealedLogins) sealFrame(v *viewer, frame []byte) []byte {
	return protocol.AppendMessage(nil, 0, v.unproven.recipient.SealReply(frame))
}

// proveViewer takes the Proof from the first frame of v, and returns the messages after it. Any other frame closes v.
func (s *sealedLogins) proveViewer(v *viewer, frame []byte) []byte {
	h := s.hub
	var proof protocol.Proof
	message, rest, refusal := protocol.SplitMessage(frame)
	if refusal != nil || message.Decode(&proof) != nil || !v.unproven.recipient.VerifyProof(&proof) {
		h.rejectViewer(v, 0, protocol.Errorf(protocol.CodeUnauthenticated, "the first message after a sealed login is not its Proof"))
		return nil
	}
	h.Metrics.Messages[protocol.TypeProof].Inc()
	id, refusedJoin := v.account.ID, v.unproven.refusedJoin
	s.unprovenCount--
	v.unproven, v.account = nil, nil
	if refusal := h.logins.attachAccount(v, id); refusal != nil {
		h.rejectViewer(v, 0, refusal)
		return nil
	}
	// A freeze is applied only if the table knows its account, which it may not have done meanwhile.
	h.access.updateWelcome(v, false)
	v.membership.Changed = true
	if refusedJoin != nil && !v.closed {
		h.joins.repeatWhenProven(v, refusedJoin)
	}
	return rest
}

// endLogin follows the close of the unproven viewer v. Its sender may have been unable to open the replies,
// so their chains count as undelivered.
func (s *sealedLogins) endLogin(v *viewer) {
	s.unprovenCount--
	s.hub.Metrics.UnprovenCloses.Inc()
	if release := v.unproven.releaseChains; release != nil {
		release()
	}
}
