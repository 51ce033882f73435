// Package admissiontest models the connections of a host that obeys an admission.Controller.
package admissiontest

import "github.com/novellastream/chunkpay/internal/gateway/admission"

// Host has a SYN filter and a queue of connections. Its zero value admits everything.
type Host struct {
	admission.Controller
	QueuedCount int
	// admittedFraction carries the part of a connection that the last period has left over.
	admittedFraction float64
}

// AdmitConnections offers offeredCount connections for one period, and returns a Sample with their counts.
func (h *Host) AdmitConnections(offeredCount int) admission.Sample {
	sample := admission.Sample{ArrivedCount: int(float64(offeredCount) * (1 - h.DroppedShare))}
	h.QueuedCount += sample.ArrivedCount
	sample.AdmittedCount = h.QueuedCount
	if h.Rate > 0 {
		allowedCount := int(h.Rate + h.admittedFraction)
		h.admittedFraction += h.Rate - float64(allowedCount)
		sample.AdmittedCount = min(h.QueuedCount, allowedCount)
	}
	h.QueuedCount -= sample.AdmittedCount
	sample.QueuedCount = h.QueuedCount
	return sample
}
