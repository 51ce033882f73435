package gateway

import (
	"context"
	"net"
	"net/http"

	"github.com/novellastream/chunkpay/internal/base/httpjson"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/protocol"
)

type socketKey struct{}

// addSocketToContext implements http.Server.ConnContext.
func addSocketToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, findSocket(connection))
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
	socket := request.Context().Value(socketKey{}).(*acceptedConn)
	bodySize := maxBodySize
	if request.ContentLength >= 0 {
		bodySize = int(min(request.ContentLength, maxBodySize))
	}
	s.hub.Lock()
	defer s.hub.Unlock()
	entry := s.hub.Accounts.FindAccount(verified.Account)
	// The body is charged before it is read, which bounds the memory of slow requests.
	// Its bytes return as the uncharged cost of the next request.
	if refusal := s.hub.Accounts.Charge(entry, budget.InputResource, max(budget.RequestAllowance, bodySize, socket.takeUnchargedCost())); refusal != nil {
		return hub.Login{}, refusal
	}
	s.hub.adoptHTTPConnection(entry, socket)
	if !s.draining.Load() {
		writer.Header().Del("Connection")
	}
	return verified, nil
}

// adoptHTTPConnection makes socket one of the connections of entry. Beyond the account's
// limit, socket keeps its lease, and so may be evicted.
func (h *hub.Hub) adoptHTTPConnection(entry *budget.Account, socket *acceptedConn) {
	if socket.loggedIn.Load() || entry.HttpConnectionCount >= h.Settings.MaxAccountConnections {
		return
	}
	removeConnection := func() {
		h.Lock()
		defer h.Unlock()
		socket.leaveHTTPAccount()
	}
	if socket.setCloseHandler(removeConnection) {
		socket.httpAccount = entry
		entry.HttpConnectionCount++
		socket.ReleaseLease()
	}
}

// leaveHTTPAccount undoes adoptHTTPConnection. The caller holds the hub's mutex.
func (c *acceptedConn) leaveHTTPAccount() {
	if c.httpAccount != nil {
		c.httpAccount.HttpConnectionCount--
		c.httpAccount = nil
	}
}

// chargeUpgrade prepares an HTTP connection for its upgrade. One that an account has
// adopted has no lease, so that account pays for the input before the Hello.
func (h *hub.Hub) chargeUpgrade(request *http.Request) *protocol.Error {
	socket := request.Context().Value(socketKey{}).(*acceptedConn)
	h.Lock()
	defer h.Unlock()
	if socket.httpAccount == nil {
		return nil
	}
	defer socket.leaveHTTPAccount()
	socket.setCloseHandler(nil)
	return h.Accounts.Charge(socket.httpAccount, budget.InputResource, budget.AnonymousAllowance)
}
