package client

import (
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// coalesceDelay lets consecutive calls of the application share one frame.
const coalesceDelay = 2 * time.Millisecond

// findEarliest returns the earliest of deadlines. Zero stands for no deadline.
func findEarliest(deadlines ...time.Time) time.Time {
	var earliest time.Time
	for _, deadline := range deadlines {
		if !deadline.IsZero() && (earliest.IsZero() || deadline.Before(earliest)) {
			earliest = deadline
		}
	}
	return earliest
}

func isDue(deadline, now time.Time) bool { return !deadline.IsZero() && !deadline.After(now) }

// backoff is an exponential retry delay from initial up to limit.
type backoff struct{ initial, limit time.Duration }

// drawDelay returns a random delay after failureCount (at least 1) consecutive
// failures. It is never less than retryAfter.
func (b backoff) drawDelay(failureCount int, retryAfter time.Duration) time.Duration {
	ceiling := min(b.initial<<min(failureCount-1, 16), b.limit)
	return max(ceiling/4+rand.N(ceiling*3/4+1), retryAfter+rand.N(retryAfter/2+1))
}

// schedule sets the timer to the next deadline, unless it fires earlier already.
// Every change of state that can create a deadline ends with this call, or with
// scheduleAt.
func (c *Client) schedule(now time.Time) {
	deadline := findEarliest(c.findFrameDeadline(now), c.findLinkDeadline(), c.earner.findDeadline(), c.wallet.findDeadline())
	if len(c.callbacks) > 0 && !c.dispatching {
		deadline = now
	}
	c.scheduleAt(deadline, now)
}

// scheduleAt makes the timer fire no later than deadline, which may be zero.
func (c *Client) scheduleAt(deadline, now time.Time) {
	if deadline.IsZero() || c.isStopped() {
		return
	}
	if !deadline.After(now) {
		deadline = now.Add(coalesceDelay)
	}
	if c.wakeAt.IsZero() || deadline.Before(c.wakeAt) {
		c.wakeAt = deadline
		c.timer.Reset(deadline.Sub(now))
	}
}

// runTimer performs all work that is due. It acquires mutex.
func (c *Client) runTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wakeAt = time.Time{}
	if c.isStopped() {
		return
	}
	now := time.Now()
	c.earner.rotateHandles(now)
	c.wallet.startDueSave(now)
	c.dropSilentLink(now)
	c.sendDueFrame(now)
	c.dispatch()
}

// findFrameDeadline returns when some message forces a frame, or zero.
func (c *Client) findFrameDeadline(now time.Time) time.Time {
	link := c.link
	if link == nil || link.writing {
		return time.Time{}
	}
	if link.helloDue || link.pongDue || len(link.signals) > 0 {
		return now
	}
	redeemAt := c.redeemer.findDeadline()
	return findEarliest(c.findRequestDeadline(), c.findSwarmDeadline(now), c.findOpenDeadline(), redeemAt,
		c.findExchangeDeadline(redeemAt), c.tickets.findDeadline(), c.findKeepAliveDeadline())
}

// sendDueFrame sends one frame if a deadline forces it. It releases mutex during
// the write, and the timer runs meanwhile, so that a blocked write times out.
func (c *Client) sendDueFrame(now time.Time) {
	if !isDue(c.findFrameDeadline(now), now) {
		return
	}
	link := c.link
	var err error
	if frame := c.buildFrame(now); len(frame) > 0 {
		c.stats.FramesSent++
		link.writing, link.sentAt = true, now
		c.schedule(now)
		c.mutex.Unlock()
		err = link.conn.WriteFrame(frame)
		c.mutex.Lock()
		link.writing = false
	}
	if err != nil && c.link == link {
		c.dropLink(err)
	}
}

// buildFrame returns everything that is due, and everything that would otherwise
// need a frame of its own soon. What exceeds the size limit stays due.
func (c *Client) buildFrame(now time.Time) []byte {
	link := c.link
	frame := make([]byte, 0, 2048)
	if link.helloDue {
		link.helloDue, link.helloID = false, c.allocateRequestID()
		frame = protocol.AppendMessage(frame, link.helloID, &protocol.Hello{Version: protocol.Version, LoginToken: c.loginToken})
	}
	frame = c.appendSwarmMessages(frame, now)
	c.startDeferredWork(now)
	frame = c.appendRequests(frame, now)
	if len(frame) == 0 && (link.pongDue || isDue(c.findKeepAliveDeadline(), now)) {
		frame = protocol.AppendMessage(frame, 0, &protocol.Pong{})
	}
	link.pongDue = false
	return frame
}
