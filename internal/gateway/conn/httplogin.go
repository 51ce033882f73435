package conn

import (
	"context"
	"net"
	"net/http"

	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

type socketKey struct{}

// AddSocketToContext implements http.Server.ConnContext.
func AddSocketToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, findSocket(connection))
}

// IsSharedConnection reports whether request has come from a proxy that speaks HTTP. Such a proxy
// would send other viewers' requests on the same connection, whose address and account belong to this one.
func IsSharedConnection(request *http.Request) bool {
	socket := request.Context().Value(socketKey{}).(*acceptedConn)
	return socket.isFromProxy && (socket.isPlaintext || request.Header.Get("X-Forwarded-For") != "" || request.Header.Get("Forwarded") != "")
}

// ChargeHTTPRequest charges account for the input of request, and counts the connection as one of that account.
func (s *Server) ChargeHTTPRequest(request *http.Request, account payword.AccountID) *protocol.Error {
	socket := request.Context().Value(socketKey{}).(*acceptedConn)
	bodySize := MaxBodySize
	if request.ContentLength >= 0 {
		bodySize = int(min(request.ContentLength, MaxBodySize))
	}
	s.hub.Lock()
	defer s.hub.Unlock()
	entry := s.hub.Accounts.FindAccount(account)
	// The body is charged before it is read, which bounds the memory of slow requests. The same bytes also
	// count in the unchargedCost of the next request.
	if refusal := s.hub.Accounts.Charge(entry, budget.InputResource, max(budget.RequestAllowance, bodySize, socket.takeUnchargedCost())); refusal != nil {
		return refusal
	}
	s.adoptHTTPConnection(entry, socket)
	return nil
}

// adoptHTTPConnection makes socket one of the connections of entry. Beyond the account's
// limit, socket keeps its lease, and so may be evicted.
func (s *Server) adoptHTTPConnection(entry *budget.Account, socket *acceptedConn) {
	if socket.loggedIn.Load() || entry.HttpConnectionCount >= s.hub.Settings.MaxAccountConnections {
		return
	}
	removeConnection := func() {
		s.hub.Lock()
		defer s.hub.Unlock()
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
func (s *Server) chargeUpgrade(request *http.Request) *protocol.Error {
	socket := request.Context().Value(socketKey{}).(*acceptedConn)
	s.hub.Lock()
	defer s.hub.Unlock()
	if socket.httpAccount == nil {
		return nil
	}
	defer socket.leaveHTTPAccount()
	socket.setCloseHandler(nil)
	return s.hub.Accounts.Charge(socket.httpAccount, budget.InputResource, budget.AnonymousAllowance)
}
