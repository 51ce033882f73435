package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	pathPeriods = "/v1/periods/"
	// MaxBillCreditsPerPage keeps a page within the limit on a response.
	MaxBillCreditsPerPage = 10_000
)

// BillingBackend makes linearizable reads of a shard, on whichever broker leads it.
type BillingBackend interface {
	ReadClosedPeriods(ctx context.Context, shard uint16) ([]ledger.ClosedPeriod, *protocol.Error)
	ReadBillCredits(ctx context.Context, query BillCreditQuery) (*BillCreditPage, *protocol.Error)
	ReadEscrow(ctx context.Context, account payword.AccountID) (*Escrow, *protocol.Error)
}

// PeriodReport describes a closed billing period. A liability is what accounts
// hold: available credit, and escrow that no payee has redeemed.
type PeriodReport struct {
	Period uint32 `json:"period"`
	// ClosedAt is the cutoff of the shard that closed last.
	ClosedAt         time.Time           `json:"closed_at"`
	OpeningLiability ledger.ClassAmounts `json:"opening_liability"`
	Movements        ledger.Totals       `json:"movements"`
	ClosingLiability ledger.ClassAmounts `json:"closing_liability"`
}

// BillCreditQuery selects one page of the bill credits of one shard.
type BillCreditQuery struct {
	Shard          uint16
	Period, Offset uint32
}

// BillCreditPage answers a BillCreditQuery.
type BillCreditPage struct {
	Credits []ledger.BillCredit `json:"credits"`
	// NextOffset selects the shard's next page. It is 0 on the last one.
	NextOffset uint32 `json:"next_offset"`
}

// Escrow is an account's balance with the chains that make up its escrow.
type Escrow struct {
	ID      payword.AccountID  `json:"id"`
	Balance protocol.Balance   `json:"balance"`
	Chains  []ledger.OpenChain `json:"chains"`
}

// ClosePeriod closes period on every shard that has not closed it, and reports on it.
func (c *Client) ClosePeriod(ctx context.Context, period uint32) (*PeriodReport, error) {
	return Call[PeriodReport](ctx, c, http.MethodPost, fmt.Sprintf("%s%d/close", pathPeriods, period), nil)
}

// GetPeriod reports on a closed period.
func (c *Client) GetPeriod(ctx context.Context, period uint32) (*PeriodReport, error) {
	return Call[PeriodReport](ctx, c, http.MethodGet, fmt.Sprint(pathPeriods, period), nil)
}

// ListBillCredits returns all bill credits of a closed period, in the
// same order on every call.
func (c *Client) ListBillCredits(ctx context.Context, period uint32, shardCount uint16) ([]ledger.BillCredit, error) {
	if _, err := c.GetPeriod(ctx, period); err != nil {
		return nil, err
	}
	credits := make([][]ledger.BillCredit, shardCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for shard := range credits {
		group.Go(func() error {
			for offset := uint32(0); ; {
				path := fmt.Sprintf("%s%d/bill-credits?shard=%d&offset=%d", pathPeriods, period, shard, offset)
				page, err := Call[BillCreditPage](ctx, c, http.MethodGet, path, nil)
				if err != nil {
					return err
				}
				if credits[shard], offset = append(credits[shard], page.Credits...), page.NextOffset; offset == 0 {
					return nil
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return append([]ledger.BillCredit{}, slices.Concat(credits...)...), nil
}

// GetEscrow reads the balance and the open chains of one account.
func (c *Client) GetEscrow(ctx context.Context, subject string) (*Escrow, error) {
	return Call[Escrow](ctx, c, http.MethodGet, buildAccountPath(subject)+"/escrow", nil)
}

func parseNumber(name, text string, minimum uint32) (uint32, *protocol.Error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil || uint32(number) < minimum {
		return 0, protocol.Errorf(protocol.CodeInvalidArgument, "%s %q is not an integer of at least %d", name, text, minimum)
	}
	return uint32(number), nil
}

func (s *Server) handleGetPeriod(request *http.Request, _ *writeLog) (any, *protocol.Error) {
	period, failure := parseNumber("period", request.PathValue("period"), 1)
	if failure != nil {
		return nil, failure
	}
	return s.buildPeriodReport(request.Context(), period)
}

// handleClosePeriod may leave only some shards closed if it fails. No report
// exists until a repeat has closed the rest, and the next period cannot close.
func (s *Server) handleClosePeriod(request *http.Request, log *writeLog) (any, *protocol.Error) {
	ctx := request.Context()
	period, failure := parseNumber("period", request.PathValue("period"), 1)
	if failure == nil && period > 1 {
		_, failure = s.buildPeriodReport(ctx, period-1)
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

func (s *Server) buildPeriodReport(ctx context.Context, period uint32) (*PeriodReport, *protocol.Error) {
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
	report := &PeriodReport{
		Period: period, ClosedAt: time.UnixMilli(closedAtMillis).UTC(),
		OpeningLiability: opening.Liability(), Movements: closing, ClosingLiability: closing.Liability(),
	}
	report.Movements.Subtract(opening)
	return report, nil
}

func (s *Server) handleBillCredits(request *http.Request, _ *writeLog) (any, *protocol.Error) {
	period, periodFailure := parseNumber("period", request.PathValue("period"), 1)
	offset, offsetFailure := parseNumber("offset", cmp.Or(request.FormValue("offset"), "0"), 0)
	shard, shardFailure := s.parseShard(request.FormValue("shard"))
	if failure := cmp.Or(periodFailure, offsetFailure, shardFailure); failure != nil {
		return nil, failure
	}
	ctx, query := request.Context(), BillCreditQuery{Shard: shard, Period: period, Offset: offset}
	return retryUntilFinal(ctx, func() (*BillCreditPage, *protocol.Error) { return s.options.Backend.ReadBillCredits(ctx, query) })
}

func (s *Server) handleEscrow(request *http.Request, _ *writeLog) (any, *protocol.Error) {
	account, failure := s.parseAccount(request)
	if failure != nil {
		return nil, failure
	}
	ctx := request.Context()
	return retryUntilFinal(ctx, func() (*Escrow, *protocol.Error) { return s.options.Backend.ReadEscrow(ctx, account) })
}
