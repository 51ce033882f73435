package client

import (
	"context"
	"time"
)

// The parts of a Client share its mutex, its timer and its connection, and reach
// them only through the interfaces of this file.

// scheduler is the lock, the timer and the life cycle of a Client. All methods but
// lock require the lock.
type scheduler interface {
	lock()
	unlock()
	// schedule must follow every change of state that can create a deadline.
	schedule(now time.Time)
	// scheduleAt replaces schedule if deadline is the only new one.
	scheduleAt(deadline, now time.Time)
	// isClosing reports whether new pairs are refused and all pending work is due.
	isClosing() bool
	isStopped() bool
}

// requester sends requests to the ledger in the background. Its methods require the lock.
type requester interface {
	startRequest(dueAt time.Time, message, reply Message, complete func(Timing, *Error)) *request
	removeRequest(pending *request)
	recordBalance(event BalanceEvent)
}

// caller sends a request to the ledger and waits for its outcome. It acquires the lock.
type caller interface {
	call(ctx context.Context, message, reply Message, once bool) (Timing, error)
}

func (c *Client) lock()           { c.mutex.Lock() }
func (c *Client) unlock()         { c.mutex.Unlock() }
func (c *Client) isClosing() bool { return c.closing }
