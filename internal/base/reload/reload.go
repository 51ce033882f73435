// Package reload keeps values that are read from files current, so that keys and
// certificates change without a restart.
package reload

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// MaxAge is the longest time for which a Value ignores a change of its files.
const MaxAge = time.Second

// Value caches the result of a function. It is safe for concurrent use.
type Value[Content any] struct {
	load func() (Content, error)

	// latest is content for Peek, and peekedAt the end of its last load, or nil during one.
	latest   atomic.Pointer[Content]
	peekedAt atomic.Pointer[time.Time]

	mutex    sync.Mutex
	content  Content
	loadedAt time.Time
	failing  bool
}

// New returns a Value, or the error of the first call of load.
func New[Content any](load func() (Content, error)) (*Value[Content], error) {
	content, err := load()
	if err != nil {
		return nil, err
	}
	v := &Value[Content]{load: load, content: content, loadedAt: time.Now()}
	v.latest.Store(&content)
	v.peekedAt.Store(new(v.loadedAt))
	return v, nil
}

// Get loads the content again if it is older than MaxAge. If that fails, as it
// does while files are being copied, the previous content stays in use.
func (v *Value[Content]) Get() Content {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if time.Since(v.loadedAt) < MaxAge {
		return v.content
	}
	content, err := v.load()
	if err == nil {
		v.content = content
	} else if !v.failing {
		slog.Warn("files cannot be reloaded; their previous content stays in use", "error", err)
	}
	v.loadedAt, v.failing = time.Now(), err != nil
	return v.content
}

// Peek is Get for a caller that must not wait for the file system. It loads in the
// background, so only a later call returns the change.
func (v *Value[Content]) Peek() Content {
	if last := v.peekedAt.Load(); last != nil && time.Since(*last) >= MaxAge && v.peekedAt.CompareAndSwap(last, nil) {
		go func() {
			v.latest.Store(new(v.Get()))
			v.peekedAt.Store(new(time.Now()))
		}()
	}
	return *v.latest.Load()
}
