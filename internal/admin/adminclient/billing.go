package adminclient

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// ClosePeriod closes period on every shard that has not closed it, and reports on it.
func (c *Client) ClosePeriod(ctx context.Context, period uint32) (*admin.PeriodReport, error) {
	return Call[admin.PeriodReport](ctx, c, http.MethodPost, fmt.Sprintf("%s%d/close", admin.PathPeriods, period), nil)
}

// GetPeriod reports on a closed period.
func (c *Client) GetPeriod(ctx context.Context, period uint32) (*admin.PeriodReport, error) {
	return Call[admin.PeriodReport](ctx, c, http.MethodGet, fmt.Sprint(admin.PathPeriods, period), nil)
}

// ListBillCredits returns all bill credits of a closed period, in the
// same order on every call.
func (c *Client) ListBillCredits(ctx context.Context, period uint32) ([]ledger.BillCredit, error) {
	if _, err := c.GetPeriod(ctx, period); err != nil {
		return nil, err
	}
	credits := make([][]ledger.BillCredit, c.shardCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for shard := range credits {
		group.Go(func() error {
			for offset := uint32(0); ; {
				path := fmt.Sprintf("%s%d/bill-credits?shard=%d&offset=%d", admin.PathPeriods, period, shard, offset)
				page, err := Call[admin.BillCreditPage](ctx, c, http.MethodGet, path, nil)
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
func (c *Client) GetEscrow(ctx context.Context, subject string) (*admin.Escrow, error) {
	return Call[admin.Escrow](ctx, c, http.MethodGet, buildAccountPath(subject)+"/escrow", nil)
}
