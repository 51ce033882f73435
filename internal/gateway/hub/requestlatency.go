package hub

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
)

// timedRequestsPerSweep is the number of requests that a process aims to time in each
// SweepPeriod. Each costs one system call; the others cost a decrement.
const timedRequestsPerSweep = 32

var (
	requestLatencyBounds = [...]float64{0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.25, 0.35, 0.5, 0.75, 1, 1.5, 2.5, 5, 10}
	requestLatencyDesc   = prometheus.NewDesc(telemetry.MetricPrefix+"request_latency_seconds",
		"Time from the arrival of a request for a broker in the kernel until its reply is written, from a weighted sample.", nil, nil)
)

// timedRequest stands for weight requests.
type timedRequest struct {
	arrivedAt time.Time
	weight    int
}

// requestTimer samples the latency of requests. The hub's mutex guards it.
type requestTimer struct {
	// timed holds the viewers whose isTimed is set.
	timed map[*viewer]timedRequest
	// One request is timed, and then skipCount are not.
	skipCount, remainingSkipCount int
	// requestCount covers the current SweepPeriod.
	requestCount int
	// counts has one element for each bound, and one for longer times.
	counts     [len(requestLatencyBounds) + 1]uint64
	sumSeconds float64
}

// startRequest is called when v begins to wait for a reply.
func (t *requestTimer) startRequest(v *viewer) {
	if t.requestCount++; t.remainingSkipCount > 0 {
		t.remainingSkipCount--
		return
	}
	if t.timed == nil {
		t.timed = make(map[*viewer]timedRequest)
	}
	t.timed[v] = timedRequest{time.Now().Add(-v.link.ReadInputAge()), 1 + t.skipCount}
	t.remainingSkipCount, v.isTimed = t.skipCount, true
}

// finishRequest is called if v.isTimed, once v has its replies or has left without them.
func (t *requestTimer) finishRequest(v *viewer) {
	request := t.timed[v]
	delete(t.timed, v)
	v.isTimed = false
	seconds := time.Since(request.arrivedAt).Seconds()
	index, _ := slices.BinarySearch(requestLatencyBounds[:], seconds)
	t.counts[index] += uint64(request.weight)
	t.sumSeconds += seconds * float64(request.weight)
}

// adjustSampling is called once in SweepPeriod.
func (t *requestTimer) adjustSampling() {
	t.skipCount, t.requestCount = t.requestCount/timedRequestsPerSweep, 0
}

// collectRequestLatency implements prometheus.CollectorFunc. It takes the mutex.
func (h *Hub) collectRequestLatency(output chan<- prometheus.Metric) {
	h.Lock()
	counts, sumSeconds := h.requestTimer.counts, h.requestTimer.sumSeconds
	h.Unlock()
	var total uint64
	buckets := make(map[float64]uint64)
	for index, bound := range requestLatencyBounds {
		total += counts[index]
		buckets[bound] = total
	}
	output <- prometheus.MustNewConstHistogram(requestLatencyDesc, total+counts[len(requestLatencyBounds)], sumSeconds, buckets)
}
