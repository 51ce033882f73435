package client

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// FindSeedRange asks the trackers for a range to seed, with one attempt. With canWait, the request
// waits for a frame that leaves anyway, at most 55 s.
func (c *Client) FindSeedRange(ctx context.Context, offer protocol.FindSeedRange, canWait bool) (protocol.SeedRange, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var refusal *Error
	assigned, isDone := new(protocol.SeedRange), false
	c.swarm.deferredRequests = append(c.swarm.deferredRequests, func(now time.Time) {
		if ctx.Err() == nil {
			c.requests.startRequest(now, &offer, assigned, func(_ Timing, result *Error) { refusal, isDone = result, true }).once = true
		}
	})
	now := time.Now()
	if !canWait {
		c.applyEvent(timing.PeriodShortened{EndAt: now}, now)
	}
	c.schedule(now)
	if err := c.connection.waitUntil(ctx, func() bool { return isDone }); err != nil {
		return protocol.SeedRange{}, err
	}
	if refusal != nil {
		return protocol.SeedRange{}, refusal
	}
	return *assigned, nil
}
