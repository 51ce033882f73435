package adminserver

import (
	"cmp"
	"net/http"
	"sync"

	"github.com/novellastream/chunkpay/internal/admin/savings"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

func (s *Server) handleSavings(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	query, err := savings.ParseQuery(request.URL.Query(), s.options.Backend.ReadClock())
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	ctx, shardCount := request.Context(), s.options.Cluster.ShardCount
	usages, failures := make([]*history.Usage, shardCount), make([]*protocol.Error, shardCount)
	var reads sync.WaitGroup
	for shard := range shardCount {
		reads.Go(func() {
			usages[shard], failures[shard] = retryUntilFinal(ctx, func() (*history.Usage, *protocol.Error) {
				return s.options.Backend.ReadUsage(ctx, shard, query.FirstDay, query.LastDay)
			})
		})
	}
	if reads.Wait(); cmp.Or(failures...) != nil {
		return nil, cmp.Or(failures...)
	}
	report, err := savings.BuildReport(query, usages)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "%v", err)
	}
	return report, nil
}
