package packet

// queue is a first-in, first-out queue that reuses its memory.
type queue[Value any] struct {
	values []Value
	start  int
}

// list returns the values, oldest first. The slice is valid until the next change.
func (q *queue[Value]) list() []Value { return q.values[q.start:] }

func (q *queue[Value]) push(value Value) {
	if len(q.values) == cap(q.values) && q.start >= len(q.values)/2 {
		q.values, q.start = q.values[:copy(q.values, q.list())], 0
	}
	q.values = append(q.values, value)
}

func (q *queue[Value]) pop() Value {
	q.start++
	return q.values[q.start-1]
}
