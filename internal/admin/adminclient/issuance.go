package adminclient

import (
	"context"
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// GetIssuance returns the limits, and what the current day has issued.
func (c *Client) GetIssuance(ctx context.Context) (*admin.Issuance, error) {
	return Call[admin.Issuance](ctx, c, http.MethodGet, admin.PathIssuance, nil)
}

// ListBatches returns the latest batches.
func (c *Client) ListBatches(ctx context.Context) (*admin.BatchList, error) {
	return Call[admin.BatchList](ctx, c, http.MethodGet, admin.PathBatches, nil)
}

// GetBatch fails with protocol.CodeNotFound if no deposit belongs to the batch.
func (c *Client) GetBatch(ctx context.Context, id op.BatchID) (*ledger.BatchSummary, error) {
	return Call[ledger.BatchSummary](ctx, c, http.MethodGet, admin.PathBatches+"/"+id.String(), nil)
}

// ReverseBatch reverses each row that is not reversed yet, and returns the outcome of all rows.
func (c *Client) ReverseBatch(ctx context.Context, id op.BatchID) (*admin.Reversal, error) {
	total, path := new(admin.Reversal), admin.PathBatches+"/"+id.String()+"/reverse"
	for request := (admin.ReversalRequest{}); ; {
		part, err := Call[admin.Reversal](ctx, c, http.MethodPost, path, request)
		if err != nil {
			return nil, err
		}
		total.Add(part)
		if part.NextCursor == "" {
			return total, nil
		}
		request.Cursor = part.NextCursor
	}
}
