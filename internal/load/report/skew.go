package report

import (
	"maps"
	"slices"
)

// computeImbalance returns the largest of connections over their mean, or nil if all are 0.
func computeImbalance(connections map[string]int64) *float64 {
	var largest, total int64
	for _, count := range connections {
		largest, total = max(largest, count), total+count
	}
	if total == 0 {
		return nil
	}
	return new(float64(largest) * float64(len(connections)) / float64(total))
}

// computeTopShare returns the share of all payments that the top 1% of uploaders,
// rounded up, accepted, or nil if there was no payment.
func computeTopShare(uploaderCounts map[int64]int64) *float64 {
	var uploaderCount, totalPayments, topPayments int64
	for paymentCount, count := range uploaderCounts {
		uploaderCount, totalPayments = uploaderCount+count, totalPayments+paymentCount*count
	}
	if totalPayments == 0 {
		return nil
	}
	remainingCount := (uploaderCount + 99) / 100
	for _, paymentCount := range slices.Backward(slices.Sorted(maps.Keys(uploaderCounts))) {
		count := min(uploaderCounts[paymentCount], remainingCount)
		topPayments, remainingCount = topPayments+paymentCount*count, remainingCount-count
	}
	return new(float64(topPayments) / float64(totalPayments))
}
