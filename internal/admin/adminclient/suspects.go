package adminclient

import (
	"context"
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
)

// ListSuspects returns the accounts that attract viewers and mostly do not serve them.
func (c *Client) ListSuspects(ctx context.Context) (*admin.SuspectList, error) {
	return Call[admin.SuspectList](ctx, c, http.MethodGet, admin.PathSuspects, nil)
}
