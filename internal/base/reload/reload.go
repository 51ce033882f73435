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
func (v *Value[Content]) Get() Content { return v.getWithin(MaxAge) }

func (v *Value[Content]) getWithin(maxAge time.Duration) Content {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if time.Since(v.loadedAt) < maxAge {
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
	v.startLoad(MaxAge)
	return *v.latest.Load()
}

// PeekAfterLoad is Peek after a load, for which it waits for at most timeout.
func (v *Value[Content]) PeekAfterLoad(timeout time.Duration) Content {
	v.startLoad(0)
	for deadline := time.Now().Add(timeout); v.peekedAt.Load() == nil && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return *v.latest.Load()
}

// startLoad loads the content in the background, unless it is younger than maxAge or being loaded.
func (v *Value[Content]) startLoad(maxAge time.Duration) {
	if last := v.peekedAt.Load(); last != nil && time.Since(*last) >= maxAge && v.peekedAt.CompareAndSwap(last, nil) {
		go func() {
			v.latest.Store(new(v.getWithin(maxAge)))
			v.peekedAt.Store(new(time.Now()))
		}()
	}
}
