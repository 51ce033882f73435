package adminclient

import (
	"context"
	"net/http"
	"net/url"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/savings"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

// GetHistory returns what a statement is built from, so that an archive can extend it.
func (c *Client) GetHistory(ctx context.Context, subject string) (*history.AccountHistory, error) {
	return ReadAccount[history.AccountHistory](ctx, c, AccountSelector{Text: subject}, "/history")
}

// GetSavings returns the report for the parameters of savings.ParseQuery.
func (c *Client) GetSavings(ctx context.Context, parameters url.Values) (*savings.Report, error) {
	return Call[savings.Report](ctx, c, http.MethodGet, admin.PathSavings+"?"+parameters.Encode(), nil)
}
