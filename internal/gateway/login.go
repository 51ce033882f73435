package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// startupTimeout covers the first connection to a broker, and the first comparison of the brokers' clocks.
const startupTimeout = 3 * time.Second

// loginVerifier turns tokens into logins.
type loginVerifier struct {
	*auth.Verifier
	accountKey []byte
	// hasAgreedTime is set once the brokers have told the gateway their time.
	hasAgreedTime atomic.Bool
	// startup ends with that, or after startupTimeout. Logins wait for it, so a restart refuses none.
	startup    context.Context
	endStartup context.CancelFunc
}

func loadLoginVerifier(ctx context.Context, cluster *config.Cluster, clock *clusterclock.Clock) (*loginVerifier, error) {
	accountKey, keyErr := cluster.LoadAccountKey()
	verifier, verifierErr := cluster.LoadLoginVerifier(ctx)
	if err := errors.Join(keyErr, verifierErr); err != nil {
		return nil, err
	}
	verifier.ReadClock = clock.Now
	logins := &loginVerifier{Verifier: verifier, accountKey: accountKey}
	logins.startup, logins.endStartup = context.WithTimeout(ctx, startupTimeout)
	return logins, nil
}

// recordAgreedTime follows the first answer of the brokers.
func (l *loginVerifier) recordAgreedTime() {
	l.hasAgreedTime.Store(true)
	l.endStartup()
}

// checkTime fails while the gateway has only its own clock, which may be wrong in either direction.
func (l *loginVerifier) checkTime() *protocol.Error {
	if l.hasAgreedTime.Load() {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnavailable, "the gateway has not learned the time from a broker yet")
}

func (l *loginVerifier) verifyLogin(token string) (hub.Login, *protocol.Error) {
	<-l.startup.Done()
	if refusal := l.checkTime(); refusal != nil {
		return hub.Login{}, refusal
	}
	claims, refusal := l.VerifyToken(token)
	if refusal != nil {
		return hub.Login{}, refusal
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
