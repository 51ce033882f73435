package virtualcluster

import (
	"context"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
)

// delayQueue runs actions in the order in which they were added, and none before its time.
// A delayed action therefore also delays all later ones, as on a TCP connection.
type delayQueue struct {
	ctx       context.Context
	mutex     sync.Mutex
	actions   []delayedAction
	isRunning bool
}

type delayedAction struct {
	dueAt time.Time
	run   func()
}

// addAction never blocks. The end of q.ctx discards the actions that have not started.
func (q *delayQueue) addAction(delay time.Duration, run func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.actions = append(q.actions, delayedAction{time.Now().Add(delay), run})
	if !q.isRunning {
		q.isRunning = true
		go q.runActions()
	}
}

func (q *delayQueue) runActions() {
	for action, exists := q.takeAction(); exists; action, exists = q.takeAction() {
		if sleep.For(q.ctx, time.Until(action.dueAt)) == nil && q.ctx.Err() == nil {
			action.run()
		}
	}
}

func (q *delayQueue) takeAction() (action delayedAction, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isRunning = len(q.actions) > 0
	if q.isRunning {
		action, q.actions = q.actions[0], q.actions[1:]
	}
	return action, q.isRunning
}
