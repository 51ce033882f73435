package client

import (
	"context"
	"time"
)

// returnBackoff spaces the probes of the title's gateway by a client that is on a
// fallback: 15 to 60 s at first. New viewers join the title's gateway as soon as
// it is back, so the swarm stays split until the others return.
var returnBackoff = backoff{initial: time.Minute, limit: 10 * time.Minute}

// avoidedProbeCount is the back-off step for a gateway that accepted a connection
// and then failed, since a probe does not show that it has recovered.
const avoidedProbeCount = 3

// planReturn sets the time of the next probe, if link is on a fallback gateway.
func (c *Client) planReturn(link *link, now time.Time) {
	if !c.servesTitle(link) {
		link.probeCount++
		link.probeAt = now.Add(returnBackoff.drawDelay(link.probeCount, 0))
	}
}

func (c *Client) findProbeDeadline() time.Time {
	if c.link == nil || c.closing {
		return time.Time{}
	}
	return c.link.probeAt
}

// startDueProbe dials the title's gateway in the background, and ends the current
// connection only if that succeeds.
func (c *Client) startDueProbe(now time.Time) {
	if !isDue(c.findProbeDeadline(), now) {
		return
	}
	link := c.link
	link.probeAt = time.Time{}
	address := c.findTitleGateway(link)
	if address == link.address {
		return // The title has changed.
	}
	go func() {
		conn, err := callWithTimeout(c.lifetime, func(ctx context.Context) (Conn, error) { return c.config.Dialer.Dial(ctx, address) })
		if err == nil {
			_ = conn.Close() // The next round dials again, with the session that this dial obtained.
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		now := time.Now()
		if err == nil {
			link.leaving = true
		} else {
			c.planReturn(link, now)
		}
		c.schedule(now)
	}()
}
