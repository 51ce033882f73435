package adminserver

import (
	"context"
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// SupportBackend answers the questions of support.
type SupportBackend interface {
	// ListFreezes is a linearizable read, on whichever broker leads the shard. The page has Next if it has reached the limit.
	ListFreezes(ctx context.Context, query admin.FreezeQuery) (admin.FreezePage, *protocol.Error)
	TraceAccount(ctx context.Context, account payword.AccountID) *admin.Trace
}

func (s *Server) handleTrace(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	account, failure := s.parseAccount(request)
	if failure != nil {
		return nil, failure
	}
	return s.options.Backend.TraceAccount(request.Context(), account), nil
}

func (s *Server) handleListFreezes(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	ctx, query := request.Context(), admin.FreezeQuery{}
	if text := request.FormValue("after"); text != "" {
		query.After = new(payword.AccountID)
		if err := query.After.UnmarshalText([]byte(text)); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalidArgument, "after: %v", err)
		}
		query.Shard = query.After.Shard(s.options.Cluster.ShardCount)
	}
	page := admin.FreezePage{Freezes: []admin.FrozenAccount{}}
	for page.Next == nil && query.Shard < s.options.Cluster.ShardCount {
		query.Limit = admin.MaxFreezesPerPage - len(page.Freezes)
		part, failure := retryUntilFinal(ctx, func() (admin.FreezePage, *protocol.Error) {
			return s.options.Backend.ListFreezes(ctx, query)
		})
		if failure != nil {
			return nil, failure
		}
		page.Freezes, page.Next = append(page.Freezes, part.Freezes...), part.Next
		query = admin.FreezeQuery{Shard: query.Shard + 1}
	}
	return page, nil
}
