package adminserver

import (
	"net/http"
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

// responder writes the response to a request, or returns a failure without having written anything.
type responder func(writer http.ResponseWriter, request *http.Request, record *auditRecord) *protocol.Error

// addAuditedRoute serves pattern with respond, and writes one audit record for each request.
func (s *Server) addAuditedRoute(pattern string, respond responder) {
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		record := s.audit.beginRecord(request)
		if request.PathValue("account") != "" {
			if account, failure := s.parseAccount(request); failure == nil {
				record.addAttributes("account_id", account)
			}
		}
		failure := record.recordOutcome(respond(recordingWriter{writer, record}, request, record))
		if failure != nil {
			httpjson.WriteResponse(writer, nil, failure)
		}
	})
}

// addRoute is addAuditedRoute for a request whose token needs one of roles.
func (s *Server) addRoute(pattern string, roles []auth.Role, respond responder) {
	s.addAuditedRoute(pattern, func(writer http.ResponseWriter, request *http.Request, record *auditRecord) *protocol.Error {
		if failure := s.authorizeRequest(request, roles, record); failure != nil {
			return failure
		}
		return respond(writer, request, record)
	})
}

// identifyActor verifies the token of request, and names its subject in record, also if the token has expired.
func (s *Server) identifyActor(request *http.Request, record *auditRecord) (*auth.Claims, *protocol.Error) {
	token, failure := httpjson.ReadBearerToken(request)
	if failure != nil {
		return nil, failure
	}
	claims, failure := s.options.Verifier.VerifyToken(token)
	if failure != nil {
		record.actor = s.options.Verifier.FindExpiredSubject(token, failure)
		return nil, failure
	}
	record.actor = claims.Subject
	record.addAttributes("roles", claims.Roles)
	return claims, s.checkRestore(claims)
}

func (s *Server) authorizeRequest(request *http.Request, roles []auth.Role, record *auditRecord) *protocol.Error {
	// An operator must be able to repair a cluster that has no time.
	var timeFailure *protocol.Error
	if !slices.Contains(roles, auth.RoleOperator) {
		timeFailure = s.options.Backend.WaitForTime(request.Context())
	}
	claims, failure := s.identifyActor(request, record)
	switch {
	case timeFailure != nil:
		return timeFailure
	case failure != nil:
		return failure
	case !slices.ContainsFunc(roles, claims.HasRole):
		return protocol.Errorf(protocol.CodeForbidden, "token of %q has roles %v, but the operation needs one of %v",
			claims.Subject, claims.Roles, roles)
	}
	return s.checkRecordable()
}

// checkRecordable refuses a request whose record the log might drop.
func (s *Server) checkRecordable() *protocol.Error {
	if err := s.options.LogOutput.CheckCapacity(); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "%v", err)
	}
	return nil
}

func isReadRequest(request *http.Request) bool {
	return request.Method == http.MethodGet || request.Method == http.MethodHead ||
		request.URL.Path == admin.PathBalances || request.URL.Path == admin.PathAudit
}

// newJSONResponder returns the responder of a route whose response is one JSON value.
func (s *Server) newJSONResponder(handle handler) responder {
	return func(writer http.ResponseWriter, request *http.Request, record *auditRecord) *protocol.Error {
		response, failure := s.runHandler(handle, request, record)
		if failure == nil {
			httpjson.WriteResponse(writer, response, nil)
		}
		return failure
	}
}

func (s *Server) runHandler(handle handler, request *http.Request, record *auditRecord) (any, *protocol.Error) {
	if !isReadRequest(request) {
		if failure := checkCallID(request); failure != nil {
			return nil, failure
		}
		// A write would wait for its log record, and keep a slot from the reads meanwhile.
		if err := s.options.LogOutput.CheckOutput(); err != nil {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "%v", err)
		}
	}
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-request.Context().Done():
		return nil, protocol.NewError(protocol.CodeOverloaded)
	}
	// The leader of each shard verifies the token again.
	token, _ := httpjson.ReadBearerToken(request) // authorizeRequest has read it.
	return handle(request.WithContext(router.WithAdminToken(request.Context(), token)), record)
}

func (s *Server) refuseUnknownRoute(_ http.ResponseWriter, request *http.Request, record *auditRecord) *protocol.Error {
	record.operation = "unknown"
	_, _ = s.identifyActor(request, record) // The answer is the same for every token.
	return protocol.Errorf(protocol.CodeNotFound, "%s %s is not an operation of the admin API", request.Method, request.URL.Path)
}
