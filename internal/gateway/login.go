package gateway

import (
	"context"
	"errors"
	"net/http"

	"github.com/novellastream/chunkpay/internal/base/httpjson"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// loginVerifier turns tokens into logins.
type loginVerifier struct {
	*auth.Verifier
	// laterVerifier accepts a token whose nbf shows that the later of the times in clock is correct.
	laterVerifier *auth.Verifier
	clock         *loginClock
	accountKey    []byte
}

func loadLoginVerifier(ctx context.Context, cluster *config.Cluster, clock *loginClock) (*loginVerifier, error) {
	accountKey, keyErr := cluster.LoadAccountKey()
	verifier, verifierErr := cluster.LoadLoginVerifier(ctx)
	if err := errors.Join(keyErr, verifierErr); err != nil {
		return nil, err
	}
	return &loginVerifier{verifier.WithClock(clock.readExpiryTime), verifier.WithClock(clock.readLaterTime), clock, accountKey}, nil
}

func (l *loginVerifier) verifyLogin(token string) (hub.Login, *protocol.Error) {
	claims, refusal := l.VerifyToken(token)
	if refusal != nil && refusal.Reason == protocol.CodeUnauthenticated && l.clock.readLaterTime().Sub(l.clock.readExpiryTime()) > clusterclock.Tolerance {
		claims, refusal = l.laterVerifier.VerifyToken(token)
	}
	if refusal != nil {
		return hub.Login{}, refusal
	}
	if claims.IssuedAt != nil {
		l.clock.recordIssueTime(claims.IssuedAt.Time)
	}
	return hub.Login{Account: payword.DeriveAccountID(l.accountKey, claims.Subject), Claims: claims}, nil
}

// closeAfterResponse ends the connection unless authenticateRequest charges the request
// to an account. Other requests thus pass through the listener's pools one at a time.
func closeAfterResponse(writer http.ResponseWriter) { writer.Header().Set("Connection", "close") }

// authenticateRequest verifies the token of request, and charges its account for the input.
func (s *Server) authenticateRequest(writer http.ResponseWriter, request *http.Request) (hub.Login, *protocol.Error) {
	token, refusal := httpjson.ReadBearerToken(request)
	if refusal != nil {
		return hub.Login{}, refusal
	}
	verified, refusal := s.hub.VerifyLogin(token)
	if refusal != nil {
		return hub.Login{}, refusal
	}
	if refusal := s.connections.ChargeHTTPRequest(request, verified.Account); refusal != nil {
		return hub.Login{}, refusal
	}
	if !s.draining.Load() && !conn.IsSharedConnection(request) {
		writer.Header().Del("Connection")
	}
	return verified, nil
}
