package replica

import "sync"

// queue passes items to one consumer goroutine, in order. Adding never blocks,
// so it is safe under the node's mutex; each producer bounds what it adds.
type queue[Item any] struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	items    []Item
	closed   bool
}

func newQueue[Item any]() *queue[Item] {
	q := &queue[Item]{}
	q.nonEmpty.L = &q.mutex
	return q
}

func (q *queue[Item]) add(items ...Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, items...)
	q.nonEmpty.Signal()
}

// close requires that no add follows.
func (q *queue[Item]) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.closed = true
	q.nonEmpty.Signal()
}

// takeAll waits for items, and returns none once the queue is closed and empty.
// The queue reuses previous, the result of the preceding call.
func (q *queue[Item]) takeAll(previous []Item) []Item {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.items) == 0 && !q.closed {
		q.nonEmpty.Wait()
	}
	items := q.items
	q.items = previous[:0]
	return items
}

// runTasks runs each task of q until q is closed and empty.
func runTasks(q *queue[func()]) {
	for tasks := q.takeAll(nil); len(tasks) > 0; tasks = q.takeAll(tasks) {
		for _, task := range tasks {
			task()
		}
	}
}
