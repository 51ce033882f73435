package adminserver

import (
	"net/http"

	"github.com/novellastream/chunkpay/protocol"
)

func (s *Server) handleSuspects(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	return s.options.Backend.ListSuspects(request.Context()), nil
}
