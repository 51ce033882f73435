package gateway

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// login is a verified login token.
type login struct {
	account payword.AccountID
	claims  *auth.Claims
}

// loginVerifier turns tokens into logins.
type loginVerifier struct {
	*auth.Verifier
	accountKey []byte
}

func loadLoginVerifier(ctx context.Context, cluster *config.Cluster) (*loginVerifier, error) {
	accountKey, keyErr := cluster.LoadAccountKey()
	verifier, verifierErr := cluster.LoadLoginVerifier(ctx)
	return &loginVerifier{verifier, accountKey}, errors.Join(keyErr, verifierErr)
}

func (l *loginVerifier) verifyLogin(token string) (login, *protocol.Error) {
	claims, refusal := l.VerifyToken(token)
	if refusal != nil {
		return login{}, refusal
	}
	return login{account: payword.DeriveAccountID(l.accountKey, claims.Subject), claims: claims}, nil
}

func newNoMetadataError() *protocol.Error {
	return &protocol.Error{Reason: protocol.CodeUnavailable, RetryAfterMillis: 1000, Message: "the gateway has not reached a broker since it started"}
}

// authenticator answers each Hello, and binds its connection to an account.
type authenticator struct {
	hub *hub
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
	if result := v.earlyLogin; result != nil {
		v.earlyLogin = nil
		a.answerHello(v, message.RequestID(), result)
		return nil
	}
	v.verifying = true
	go a.completeHello(v, message.RequestID(), hello.LoginToken)
	return nil
}

// loginResult is the outcome of hubOptions.verifyLogin.
type loginResult struct {
	login   login
	refusal *protocol.Error
}

func (h *hub) verifyToken(token string) *loginResult {
	verified, refusal := h.verifyLogin(token)
	return &loginResult{verified, refusal}
}

// verifyFirstHello returns nil unless frame begins with a Hello. It lets the goroutine of
// a handshake do the work of completeHello. The caller does not hold the mutex.
func (h *hub) verifyFirstHello(frame []byte) *loginResult {
	var hello protocol.Hello
	if len(frame) == 0 {
		return nil
	}
	if message, _, refusal := protocol.SplitMessage(frame); refusal != nil || message.Decode(&hello) != nil {
		return nil
	}
	return h.verifyToken(hello.LoginToken)
}

// completeHello verifies token, answers the Hello, and then handles the messages
// that followed it. It takes the mutex.
func (a *authenticator) completeHello(v *viewer, requestID uint32, token string) {
	result := a.hub.verifyToken(token)
	a.hub.update(func() {
		if v.closed {
			return
		}
		a.answerHello(v, requestID, result)
		input := v.deferredInput
		v.verifying, v.deferredInput = false, nil
		a.hub.handleMessages(v, input)
		a.hub.outbox.writeCompleteOutput(v)
	})
}

func (a *authenticator) answerHello(v *viewer, requestID uint32, result *loginResult) {
	refusal, isFirstLogin := result.refusal, v.account == nil
	if refusal == nil {
		refusal = a.applyLogin(v, result.login)
	}
	if refusal == nil {
		a.sendWelcome(v, requestID)
		if isFirstLogin {
			a.sendDirectory(v)
		}
	} else {
		a.hub.refuseRequest(v, requestID, refusal)
	}
}

func (a *authenticator) applyLogin(v *viewer, verified login) *protocol.Error {
	if v.account == nil {
		if refusal := a.attachAccount(v, verified.account); refusal != nil {
			return refusal
		}
	} else if v.account.ID != verified.account {
		return protocol.Errorf(protocol.CodeForbidden, "the token is for account %v, but the connection belongs to %v", verified.account, v.account.ID)
	}
	v.loginExpiresAt, v.expiryReported = verified.claims.ExpiresAt.Unix(), false
	v.titleClaims = nil
	if verified.claims.Titles != nil {
		v.titleClaims = &auth.Claims{Titles: verified.claims.Titles}
	}
	if !v.allowsTitle(v.membership.Announce.Title) {
		a.hub.swarms.leaveSwarm(v)
	}
	return nil
}

func (a *authenticator) attachAccount(v *viewer, id payword.AccountID) *protocol.Error {
	if a.hub.metadata == nil {
		return newNoMetadataError()
	}
	if refusal := a.checkOccupancy(); refusal != nil {
		return refusal
	}
	entry := a.hub.accounts.FindAccount(id)
	if entry.ConnectionCount >= a.hub.settings.MaxAccountConnections {
		return protocol.Errorf(protocol.CodeRateLimited, "the account has %d connections to this gateway, the maximum", entry.ConnectionCount)
	}
	if refusal := a.hub.accounts.Charge(entry, budget.InputResource, budget.RequestAllowance+int(v.anonymousCost)); refusal != nil {
		return refusal
	}
	a.hub.accounts.AddConnection(entry)
	v.link.endAnonymity()
	v.account = entry
	v.peersEnabled = a.hub.access.arePeersEnabled(id)
	return nil
}

func (h *hub) hasLoginExpired(v *viewer) bool { return h.wallTime.Unix() >= v.loginExpiresAt }

func (a *authenticator) sendWelcome(v *viewer, requestID uint32) {
	a.hub.outbox.sendMessage(v, requestID, &protocol.Welcome{Account: v.account.ID, PeersEnabled: v.peersEnabled, Parameters: a.hub.metadata.Parameters})
}
