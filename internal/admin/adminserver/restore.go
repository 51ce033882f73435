package adminserver

import (
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

// serveRequest serves every route. In a restored cluster, the backup and the commands of release 0.5.0 take no
// response without admin.HeaderRestore, and they keep running while the brokers are upgraded.
func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(admin.HeaderRestore, s.options.Cluster.Restore.String())
	keepAccountEscaped(request.URL)
	s.mux.ServeHTTP(writer, request)
}

// checkRestore accepts only a token of this broker's history. Hosts that have missed a restore would acknowledge writes
// with a token from before it, so the restored brokers refuse such a token, which makes its holder replace it.
// If this broker may be the outdated side, the code is retryable, and the caller goes on to another broker.
func (s *Server) checkRestore(claims *auth.Claims) *protocol.Error {
	issued, err := config.ParseRestore(claims.Restore)
	if err != nil {
		return protocol.Errorf(protocol.CodeUnauthenticated, "the token's claim restore is %.80q, expected GENERATION-ID", claims.Restore)
	}
	switch own := s.options.Cluster.Restore; own.Compare(issued) {
	case config.SameRestore:
		return nil
	case config.EarlierRestore:
		return protocol.Errorf(protocol.CodeUnauthenticated, "%v", config.DescribeOutdatedToken(own))
	default:
		return protocol.Errorf(protocol.CodeUnavailable, "the token was issued after restore %v, and this broker has restore %v. "+
			"Stop the broker if it has missed that restore; otherwise issue a new token", issued, own)
	}
}
