package adminclient

import (
	"context"
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
)

// ListFreezes returns every frozen account.
func (c *Client) ListFreezes(ctx context.Context) ([]admin.FrozenAccount, error) {
	freezes, path := []admin.FrozenAccount{}, admin.PathFreezes
	for {
		page, err := Call[admin.FreezePage](ctx, c, http.MethodGet, path, nil)
		if err != nil {
			return nil, err
		}
		freezes = append(freezes, page.Freezes...)
		if page.Next == nil {
			return freezes, nil
		}
		path = admin.PathFreezes + "?after=" + page.Next.String()
	}
}
