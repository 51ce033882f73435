package adminserver

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// BillingBackend makes linearizable reads of a shard, on whichever broker leads it.
type BillingBackend interface {
	ReadClosedPeriods(ctx context.Context, shard uint16) ([]ledger.ClosedPeriod, *protocol.Error)
	ReadBillCredits(ctx context.Context, query admin.BillCreditQuery) (*admin.BillCreditPage, *protocol.Error)
	ReadEscrow(ctx context.Context, account payword.AccountID) (*admin.Escrow, *protocol.Error)
}

func parseNumber(name, text string, minimum uint32) (uint32, *protocol.Error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil || uint32(number) < minimum {
		return 0, protocol.Errorf(protocol.CodeInvalidArgument, "%s %q is not an integer of at least %d", name, text, minimum)
	}
	return uint32(number), nil
}

func (s *Server) handleGetPeriod(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	period, failure := parseNumber("period", request.PathValue("period"), 1)
	if failure != nil {
		return nil, failure
	}
	return s.buildPeriodReport(request.Context(), period)
}

// handleClosePeriod may leave only some shards closed if it fails. No report
// exists until a repeat has closed the rest, and the next period cannot close.
func (s *Server) handleClosePeriod(request *http.Request, log *auditRecord) (any, *protocol.Error) {
	ctx := request.Context()
	period, failure := parseNumber("period", request.PathValue("period"), 1)
	if failure != nil {
		return nil, failure
	}
	writes := []pendingWrite{{shard: clusterShard, Request: op.Request{Operation: &op.ClosePeriod{Period: period}}}}
	identifyWrites(request, writes)
	if period > 1 {
		_, failure = s.buildPeriodReport(ctx, period-1)
	}
	if failure == nil || !failure.Reason.Retryable() {
		failure = s.decideCall(ctx, &writes[0], failure)
	}
	if failure != nil {
		return nil, failure
	}
	log.recordStart("period", period)
	requests := make([]shardRequest, s.options.Cluster.ShardCount)
	for shard := range requests {
		requests[shard] = shardRequest{uint16(shard), &op.Request{Operation: &op.ClosePeriod{Period: period}}}
	}
	if _, failure := s.executeRequests(ctx, requests); failure != nil {
		return nil, failure
	}
	return s.buildPeriodReport(ctx, period)
}

func (s *Server) buildPeriodReport(ctx context.Context, period uint32) (*admin.PeriodReport, *protocol.Error) {
	var opening, closing ledger.Totals
	var closedAtMillis int64
	for shard := range s.options.Cluster.ShardCount {
		periods, failure := retryUntilFinal(ctx, func() ([]ledger.ClosedPeriod, *protocol.Error) {
			return s.options.Backend.ReadClosedPeriods(ctx, shard)
		})
		if failure != nil {
			return nil, failure
		}
		if uint32(len(periods)) < period {
			return nil, protocol.Errorf(protocol.CodeConflict, "period %d is not closed: the open period of shard %d is %d", period, shard, len(periods)+1)
		}
		if period > 1 {
			opening.Add(periods[period-2].Totals)
		}
		closing.Add(periods[period-1].Totals)
		closedAtMillis = max(closedAtMillis, periods[period-1].ClosedAtMillis)
	}
	report := &admin.PeriodReport{
		Period: period, ClosedAt: time.UnixMilli(closedAtMillis).UTC(),
		OpeningLiability: opening.Liability(), Movements: closing, ClosingLiability: closing.Liability(),
	}
	report.Movements.Subtract(opening)
	return report, nil
}

func (s *Server) handleBillCredits(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	period, periodFailure := parseNumber("period", request.PathValue("period"), 1)
	offset, offsetFailure := parseNumber("offset", cmp.Or(request.FormValue("offset"), "0"), 0)
	shard, shardFailure := s.parseShard(request, request.FormValue("shard"))
	if failure := cmp.Or(periodFailure, offsetFailure, shardFailure); failure != nil {
		return nil, failure
	}
	ctx, query := request.Context(), admin.BillCreditQuery{Shard: shard, Period: period, Offset: offset}
	return retryUntilFinal(ctx, func() (*admin.BillCreditPage, *protocol.Error) { return s.options.Backend.ReadBillCredits(ctx, query) })
}

func (s *Server) handleEscrow(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	account, failure := s.parseAccount(request)
	if failure != nil {
		return nil, failure
	}
	ctx := request.Context()
	return retryUntilFinal(ctx, func() (*admin.Escrow, *protocol.Error) { return s.options.Backend.ReadEscrow(ctx, account) })
}
