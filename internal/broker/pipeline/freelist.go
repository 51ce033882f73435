package pipeline

import "sync"

// maxFreeItems covers the proposals of two rounds of a broker that leads 16 shards.
const maxFreeItems = 32

// freeList reuses items whose buffers have grown. A sync.Pool drops them at
// collections and whenever the thread count changes, and growing them again took
// a tenth of a loaded broker's time.
type freeList[Item any] struct {
	create func() *Item

	mutex sync.Mutex
	items []*Item
}

// take returns the most recently released item, which is the likeliest to be cached.
func (l *freeList[Item]) take() *Item {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.items) == 0 {
		return l.create()
	}
	item := l.items[len(l.items)-1]
	l.items = l.items[:len(l.items)-1]
	return item
}

func (l *freeList[Item]) release(item *Item) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.items) < maxFreeItems {
		l.items = append(l.items, item)
	}
}
