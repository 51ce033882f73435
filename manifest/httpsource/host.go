package httpsource

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A host that is unavailable gets one request in an interval that doubles from
	// minProbeInterval. maxProbeInterval is also the longest delay after it recovers.
	minProbeInterval = 125 * time.Millisecond
	maxProbeInterval = time.Second
	maxRetryAfter    = 5 * time.Minute
	// failoverDuration is the time after its failure at which a host that an alternative replaces is checked.
	failoverDuration = 10 * time.Second
)

// host holds what responses have shown about one server.
type host struct {
	mutex sync.Mutex
	// probeInterval is 0 while the host is available.
	probeInterval time.Duration
	// retryAt is the time from a Retry-After header, and probeAt that of the next probe.
	retryAt, probeAt time.Time
	// recovered is closed when probeInterval returns to 0.
	recovered    chan struct{}
	ignoresRange atomic.Bool
	// isBeingChecked is set during a background request.
	isBeingChecked atomic.Bool
}

// waitForTurn blocks until a request may be sent.
func (h *host) waitForTurn(ctx context.Context) error {
	for {
		h.mutex.Lock()
		delay, recovered := max(time.Until(h.retryAt), time.Until(h.probeAt)), h.recovered
		if delay <= 0 && h.probeInterval > 0 {
			h.probeAt = time.Now().Add(h.probeInterval)
		}
		h.mutex.Unlock()
		if delay <= 0 {
			return nil
		}
		select {
		case <-time.After(delay):
		case <-recovered:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// recordFailure delays the next request. header is nil if there was no response.
func (h *host) recordFailure(header http.Header) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.probeInterval == 0 {
		h.recovered = make(chan struct{})
	}
	h.probeInterval = min(max(2*h.probeInterval, minProbeInterval), maxProbeInterval)
	h.probeAt = time.Now().Add(h.probeInterval)
	if retryAt := time.Now().Add(parseRetryAfter(header)); retryAt.After(h.retryAt) {
		h.retryAt = retryAt
	}
}

// recordSuccess keeps retryAt, because the request may predate that header.
func (h *host) recordSuccess() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.probeInterval > 0 {
		close(h.recovered)
		h.probeInterval, h.probeAt, h.recovered = 0, time.Time{}, nil
	}
}

// isAvailable reports whether the last request has succeeded, and no Retry-After applies.
func (h *host) isAvailable() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.probeInterval == 0 && !time.Now().Before(h.retryAt)
}

// computePenalty returns the time until a host that has failed is worth another request, or 0.
func (h *host) computePenalty() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(0, time.Until(h.retryAt), time.Until(h.probeAt.Add(failoverDuration)))
}

func parseRetryAfter(header http.Header) time.Duration {
	text := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	retryAt, err := http.ParseTime(text)
	if err != nil {
		return 0
	}
	// The server's own clock is the reference, since a device's may be wrong.
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return min(retryAt.Sub(now), maxRetryAfter)
}
