package bucket

import (
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// maxReadyLag is the lag beyond which the backup is not ready.
const maxReadyLag = 10 * time.Second

// mirrorStatus is what a Mirror reports. It can be read while the store hangs.
type mirrorStatus struct {
	mutex sync.Mutex
	// asOf is archive.Progress.AsOf of the last record, or zero if that is unknown.
	asOf time.Time
	// failure ended the last session, and is nil once another has written a checkpoint.
	failure error
}

func (s *mirrorStatus) recordProgress(asOf time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if asOf.After(s.asOf) && asOf.Unix() > 0 {
		s.asOf = asOf
	}
}

func (s *mirrorStatus) recordFailure(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = err
}

func (s *mirrorStatus) getState() (asOf time.Time, failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.asOf, s.failure
}

// CheckReadiness implements archive.Monitored.
func (m *Mirror) CheckReadiness() error {
	asOf, failure := m.status.getState()
	location, lag := m.store.FormatURL(""), time.Since(asOf).Round(time.Second)
	switch {
	case failure != nil && asOf.IsZero():
		return fmt.Errorf("the bucket %s is not being updated: %w", location, failure)
	case failure != nil:
		return fmt.Errorf("the bucket %s is %v behind, and is not being updated: %w", location, lag, failure)
	case asOf.IsZero():
		return fmt.Errorf("the first upload to the bucket %s has not finished", location)
	case lag > maxReadyLag:
		return fmt.Errorf("the bucket %s is %v behind, expected at most %v", location, lag, maxReadyLag)
	}
	return nil
}

// ListCollectors implements archive.Monitored.
func (m *Mirror) ListCollectors() []prometheus.Collector {
	lag := prometheus.GaugeOpts{Name: "chunkpay_bucket_lag_seconds", Help: "Every entry that was committed this long ago is in the bucket."}
	failing := prometheus.GaugeOpts{Name: "chunkpay_bucket_failing", Help: "1 from a failed write or deletion until the next complete checkpoint."}
	requests := prometheus.CounterOpts{Name: "chunkpay_bucket_requests_total", Help: "HTTP requests to the store, including retries."}
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(lag, func() float64 {
			asOf, _ := m.status.getState()
			return time.Since(asOf).Seconds()
		}),
		prometheus.NewGaugeFunc(failing, func() float64 {
			if _, failure := m.status.getState(); failure != nil {
				return 1
			}
			return 0
		}),
		prometheus.NewCounterFunc(requests, func() float64 { return float64(m.store.CountRequests()) }),
	}
}
