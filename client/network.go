package client

import (
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
)

// HandleNetworkChange replaces the connection at once. The old one may be dead without an error, and the failures
// of earlier dials say nothing of the new network. Requests in flight are repeated.
func (c *Client) HandleNetworkChange() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n, now := &c.connection, time.Now()
	c.applyEvent(timing.NetworkChanged{}, now)
	c.scheduleAt(now, now) // The timer wakes maintainLink.
	n.dropLink(errDisconnectCalled)
}
