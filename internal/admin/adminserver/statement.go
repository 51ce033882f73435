package adminserver

import (
	"net/http"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

func (s *Server) handleStatement(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	dayCount, failure := wire.ParseDayCount(request.FormValue("days"))
	if failure != nil {
		return nil, failure
	}
	accountHistory, failure := s.readHistory(request)
	if failure != nil {
		return nil, failure
	}
	return accountHistory.BuildStatement(s.options.Backend.ReadClock(), dayCount), nil
}

func (s *Server) handleHistory(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	return s.readHistory(request)
}

func (s *Server) readHistory(request *http.Request) (*history.AccountHistory, *protocol.Error) {
	account, failure := s.parseAccount(request)
	if failure != nil {
		return nil, failure
	}
	ctx := request.Context()
	return retryUntilFinal(ctx, func() (*history.AccountHistory, *protocol.Error) {
		return s.options.Backend.ReadAccountHistory(ctx, account)
	})
}
