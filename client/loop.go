package client

import (
	"context"
	"sync"
	"time"
)

// coalesceDelay lets consecutive calls of the application share one frame.
const coalesceDelay = 2 * time.Millisecond

// eventLoop is the lock, the timer, the callbacks and the life cycle of a Client.
type eventLoop struct {
	// lifetime ends when the client stops; its cause is the reason.
	lifetime         context.Context
	cancel           context.CancelCauseFunc
	findNextDeadline func(now time.Time) time.Time
	runWork          func(now time.Time)

	mutex sync.Mutex
	// stopped is set when lifetime ends.
	stopped bool
	timer   *time.Timer
	// wakeAt is when timer fires, or zero.
	wakeAt time.Time
	// changed, if not nil, is closed at the next change of state.
	changed     chan struct{}
	callbacks   []func()
	dispatching bool
	// closing refuses new pairs and makes all pending work due.
	closing bool
	// suspended means that Resume may clear closing.
	suspended bool
}

// startLoop arranges calls of runWork at the times that findNextDeadline returns.
func (l *eventLoop) startLoop(findNextDeadline func(now time.Time) time.Time, runWork func(now time.Time)) {
	l.findNextDeadline, l.runWork = findNextDeadline, runWork
	l.lifetime, l.cancel = context.WithCancelCause(context.Background())
	l.timer = time.AfterFunc(time.Hour, l.runTimer)
}

func (l *eventLoop) stopLoop(cause error) {
	l.cancel(cause)
	l.stopped, l.closing, l.suspended = true, true, false
	l.timer.Stop()
}

// schedule sets the timer to the next deadline. Every change of state that can create
// a deadline ends with this call, or with scheduleAt.
func (l *eventLoop) schedule(now time.Time) {
	deadline := l.findNextDeadline(now)
	if len(l.callbacks) > 0 && !l.dispatching {
		deadline = now
	}
	if deadline.After(now) && deadline.After(l.wakeAt) {
		l.wakeAt = time.Time{} // An answered request must not leave the timer set for its timeout.
	}
	l.scheduleAt(deadline, now)
}

// scheduleAt makes the timer fire no later than deadline, which may be zero.
func (l *eventLoop) scheduleAt(deadline, now time.Time) {
	if deadline.IsZero() || l.isStopped() {
		return
	}
	if !deadline.After(now) {
		deadline = now.Add(coalesceDelay)
	}
	if l.wakeAt.IsZero() || deadline.Before(l.wakeAt) {
		// A Reset of a pending timer would make the runtime scan the timers of all clients.
		l.timer.Stop()
		l.wakeAt, l.timer = deadline, time.AfterFunc(deadline.Sub(now), l.runTimer)
	}
}

// runTimer performs all work that is due. It acquires mutex.
func (l *eventLoop) runTimer() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.wakeAt = time.Time{}
	if l.isStopped() {
		return
	}
	l.runWork(time.Now())
	l.dispatch()
}

func (l *eventLoop) isStopped() bool { return l.stopped }

// waitUntil releases mutex until condition holds, ctx ends or the client stops.
func (l *eventLoop) waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if l.isStopped() {
			return context.Cause(l.lifetime)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-l.lifetime.Done():
		}
		l.mutex.Lock()
	}
	return nil
}

// queueCallback arranges the call of handler, which may be nil, with event.
func queueCallback[Event any](env *environment, handler func(Event), event Event) {
	if handler != nil {
		env.callbacks = append(env.callbacks, func() { handler(event) })
	}
}

func (l *eventLoop) hasCallbacks() bool { return l.dispatching || len(l.callbacks) > 0 }

// dispatch ends each turn of the client's own goroutines. It runs the queued
// callbacks with mutex released, sets the timer and wakes the waiters.
func (l *eventLoop) dispatch() {
	for !l.dispatching && len(l.callbacks) > 0 {
		callbacks := l.callbacks
		l.callbacks, l.dispatching = nil, true
		l.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
		}
		l.mutex.Lock()
		l.dispatching = false
	}
	l.schedule(time.Now())
	l.wakeWaiters()
}

// wakeWaiters makes each call of waitUntil test its condition.
func (l *eventLoop) wakeWaiters() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}
