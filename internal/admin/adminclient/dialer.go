package adminclient

import (
	"context"
	"net"
	"net/http"
)

// SetDialer replaces TCP for the requests of c. Call it before the first one.
func (c *Client) SetDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	c.http.Transport.(*http.Transport).DialContext = dial
}
