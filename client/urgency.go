package client

import (
	"context"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// Package timing decides when the client sends and dials. This file supplies its inputs.

func (e *environment) applyEvent(event timing.Event, now time.Time) {
	e.times = e.times.Apply(event, now)
}

// findUrgency reports whether anybody waits for the pending work: a blocked caller, or a player without funded pairs.
func (c *Client) findUrgency() timing.Urgency {
	if c.closing || c.connection.waiterCount > 0 || !c.connection.hasLoggedIn || c.opener.join.isPending {
		return timing.Awaited
	}
	needsPair := c.swarm.findingPeers || slices.ContainsFunc(c.opener.payers, (*Payer).isAwaitingChain)
	return timing.Urgency(needsPair && !c.opener.hasFundedPayer())
}

func (o *opener) hasFundedPayer() bool {
	return slices.ContainsFunc(o.payers, func(payer *Payer) bool { return len(payer.chains) > 0 })
}

func (p *Payer) isAwaitingChain() bool { return p.opening || !p.openDueAt.IsZero() }

// findRetryTime returns when the retry of a refused request, which is ready at readyAt, forces a frame.
func (e *environment) findRetryTime(readyAt time.Time) time.Time {
	return e.times.FindRetryTime(readyAt, e.findUrgency())
}

// recordRefusal notes the refusal of a request that left at sentAt, and will be repeated.
func (e *environment) recordRefusal(refusal *Error, sentAt, now time.Time) {
	isOverloaded := refusal.Reason == protocol.CodeOverloaded
	e.applyEvent(timing.Refused{SentAt: sentAt, RetryAfter: refusal.RetryAfter(), IsOverloaded: isOverloaded}, now)
}

// planReplacement returns when a new request may replace one in which the ledger has refused an item with
// code, for the refusalCount-th time. requestTiming is that of the refused request.
func (e *environment) planReplacement(code Code, refusalCount int, requestTiming Timing) time.Time {
	if !code.Retryable() {
		return requestTiming.DoneAt.Add(drawRetryDelay(refusalBackoff.FindCeiling(refusalCount), 0))
	}
	e.recordRefusal(protocol.NewError(code), requestTiming.SentAt, requestTiming.DoneAt)
	return requestTiming.DoneAt.Add(drawRetryDelay(timing.RequestBackoff.FindCeiling(refusalCount), 0))
}

// waitUrgently is waitUntil for a caller that needs the service. All pending work is awaited meanwhile.
func (n *connection) waitUrgently(ctx context.Context, condition func() bool) error {
	n.waiterCount++
	defer func() { n.waiterCount-- }()
	n.env.schedule(time.Now())
	return n.waitUntil(ctx, condition)
}
