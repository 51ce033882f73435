package adminserver

import (
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

// serveRequest serves every route. The header tells a caller that checkRestore exists in this release.
func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(admin.HeaderRestore, s.options.Cluster.Restore.String())
	s.mux.ServeHTTP(writer, request)
}

// checkRestore refuses a request whose header or token names a restore that this broker has missed, because the restored
// ledger would never get its writes. The code is retryable, so that the caller goes on to a restored broker.
func (s *Server) checkRestore(request *http.Request, claims *auth.Claims) *protocol.Error {
	cluster := s.options.Cluster
	if text := request.Header.Get(admin.HeaderRestore); text != "" {
		caller, err := config.ParseRestore(text)
		if err != nil {
			return protocol.Errorf(protocol.CodeInvalidArgument, "header %s is %.80q, expected GENERATION-ID", admin.HeaderRestore, text)
		}
		if !cluster.Restore.CanServe(caller) {
			return protocol.Errorf(protocol.CodeUnavailable, "the caller's %s names restore %v, and this broker has restore %v. Stop the broker if it has missed that restore; "+
				"correct the table [restore] if that restore has been abandoned", config.FileName, caller, cluster.Restore)
		}
	}
	// The tokens of an abandoned restore stay valid. OverrideGeneration records its generation.
	if issued, err := config.ParseRestore(claims.Restore); err == nil && !cluster.Restore.CanServe(issued) && issued.Generation > cluster.OverrideGeneration {
		return protocol.Errorf(protocol.CodeUnavailable, "the token was issued after restore %v, and this broker has restore %v. Stop the broker if it has missed that restore; "+
			"otherwise issue a new token", issued, cluster.Restore)
	}
	return nil
}
