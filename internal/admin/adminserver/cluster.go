package adminserver

import (
	"encoding/hex"
	"net/http"
	"strconv"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/protocol"
)

func (s *Server) handleStatus(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	return s.options.Backend.GetStatus(request.Context()), nil
}

func (s *Server) handleAudit(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	ctx := request.Context()
	return retryUntilFinal(ctx, func() (*admin.Audit, *protocol.Error) { return s.options.Backend.RunAudit(ctx) })
}

func (s *Server) handleGetSettings(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	ctx := request.Context()
	return retryUntilFinal(ctx, func() (*admin.Settings, *protocol.Error) { return s.options.Backend.GetSettings(ctx) })
}

func (s *Server) handlePutSettings(request *http.Request, log *auditRecord) (any, *protocol.Error) {
	var body admin.SettingsRequest
	if failure := httpjson.ReadStrictBody(request, admin.MaxBodySize, &body); failure != nil {
		return nil, failure
	}
	body.TitleWidths = nil
	log.recordStart("settings", body)
	digest := hashCall(request, body)
	body.ChangeID = hex.EncodeToString(digest[:8])
	ctx := request.Context()
	var settings *admin.Settings
	failure := s.changeClusterOnce(request, body, func() (failure *protocol.Error) {
		settings, failure = retryUntilFinal(ctx, func() (*admin.Settings, *protocol.Error) { return s.options.Backend.ReplaceSettings(ctx, body) })
		return failure
	})
	if failure == nil && settings == nil {
		return s.handleGetSettings(request, log) // An earlier attempt has made the change.
	}
	return settings, failure
}

func parseBrokerID(request *http.Request) (uint16, *protocol.Error) {
	id, err := strconv.ParseUint(request.PathValue("id"), 10, 16)
	if err != nil || id == 0 {
		return 0, protocol.Errorf(protocol.CodeInvalidArgument, "broker ID %q is not between 1 and 65535", request.PathValue("id"))
	}
	return uint16(id), nil
}

func (s *Server) handlePutBroker(request *http.Request, log *auditRecord) (any, *protocol.Error) {
	var change admin.BrokerChange
	id, failure := parseBrokerID(request)
	if failure == nil {
		failure = httpjson.ReadStrictBody(request, admin.MaxBodySize, &change)
	}
	if failure != nil {
		return nil, failure
	}
	log.recordStart("change", change)
	return struct{}{}, s.changeClusterOnce(request, change, s.options.Backend.PrepareBrokerChange(request.Context(), id, &change))
}

func (s *Server) handleDeleteBroker(request *http.Request, log *auditRecord) (any, *protocol.Error) {
	id, failure := parseBrokerID(request)
	if failure != nil {
		return nil, failure
	}
	log.recordStart()
	return struct{}{}, s.changeClusterOnce(request, nil, s.options.Backend.PrepareBrokerChange(request.Context(), id, nil))
}

func (s *Server) handleDeleteGatewayHost(request *http.Request, log *auditRecord) (any, *protocol.Error) {
	log.recordStart()
	return struct{}{}, s.changeClusterOnce(request, nil, func() *protocol.Error {
		return s.options.Backend.RemoveGatewayHost(request.Context(), request.PathValue("address"))
	})
}
