package adminclient

import (
	"context"
	"net/http"
	"strconv"

	"github.com/novellastream/chunkpay/internal/history"
)

// GetStatement returns the statement of the last dayCount days, as far as the brokers keep them.
func (c *Client) GetStatement(ctx context.Context, subject string, dayCount int) (*history.Statement, error) {
	return Call[history.Statement](ctx, c, http.MethodGet, buildAccountPath(subject)+"/statement?days="+strconv.Itoa(dayCount), nil)
}

// GetHistory returns what GetStatement is built from, so that an archive can extend it.
func (c *Client) GetHistory(ctx context.Context, subject string) (*history.AccountHistory, error) {
	return Call[history.AccountHistory](ctx, c, http.MethodGet, buildAccountPath(subject)+"/history", nil)
}
