package adminclient

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
)

// A probe shares its link with the bodies of bulk requests, so it has far longer than connectTimeout.
const probeInterval, probeTimeout = 3 * time.Second, 10 * time.Second

// watchBroker calls abort if the broker at address stops answering handshakes before ctx ends.
// The timeout of a bulk request allows for a slow link, so it would reveal a hung broker only after a minute.
func (c *Client) watchBroker(ctx context.Context, address string, abort func()) {
	for sleep.For(ctx, probeInterval) == nil {
		probing, cancel := context.WithTimeout(ctx, probeTimeout)
		// A refusal is no reason to abort, since a stopping broker finishes its requests.
		if connection, err := (&tls.Dialer{Config: c.probeTLS}).DialContext(probing, "tcp", address); err == nil {
			connection.Close()
		} else if probing.Err() != nil {
			abort()
		}
		cancel()
	}
}
