package adminclient

import (
	"context"
	"net/http"
)

// AccountSelector names an account by its login subject or, with IsID, by its ID in hexadecimal.
type AccountSelector struct {
	Text string
	IsID bool
}

// ReadAccount reads the route that has suffix after the path of an account, such as "/escrow".
func ReadAccount[Result any](ctx context.Context, c *Client, account AccountSelector, suffix string) (*Result, error) {
	path := buildAccountPath(account.Text) + suffix
	if account.IsID {
		path += "?format=id"
	}
	return Call[Result](ctx, c, http.MethodGet, path, nil)
}
