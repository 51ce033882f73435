package history

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// deliveryAccount is the key of the record that holds a segment's deliveries.
var deliveryAccount payword.AccountID

// DayPayments sums the redemptions of one shard on one UTC day.
type DayPayments struct {
	// Day counts from the Unix epoch.
	Day        int64
	TokenCount int64
	// Earned is net of Fees.
	Earned, Fees int64
}

func (p *DayPayments) transcode(c *codec.Codec) {
	c.Varint(&p.Day)
	c.Varint(&p.TokenCount)
	c.Varint(&p.Earned)
	c.Varint(&p.Fees)
}

// addPayments returns days with more added, and leaves days unchanged.
func addPayments(days []DayPayments, more DayPayments) []DayPayments {
	if more.TokenCount == 0 {
		return days
	}
	if last := len(days) - 1; last >= 0 && days[last].Day == more.Day {
		more.TokenCount, more.Earned, more.Fees = more.TokenCount+days[last].TokenCount, more.Earned+days[last].Earned, more.Fees+days[last].Fees
		days = days[:last]
	}
	return append(slices.Clip(days), more)
}

// Usage is what one shard knows about the chunks of a range of days.
type Usage struct {
	// Payments may have several elements for one day.
	Payments []DayPayments
	// Deliveries maps a day to a list in the encoding of op.ReportDeliveries,
	// which is much faster to transfer than JSON.
	Deliveries map[int64][]byte
	// Gaps lists the times whose files are unreadable.
	Gaps []Gap
}

// ReadUsage returns the usage from firstDay to lastDay. Deliveries reach back only
// as far as the catalog's segments.
func (r *DurableRecorder) ReadUsage(firstDay, lastDay int64) *Usage {
	r.mutex.Lock()
	catalog, open := r.catalog, slices.Clone(r.deliveries.Rows)
	payments := addPayments(catalog.Payments, r.getOpenPaymentsLocked())
	r.mutex.Unlock()
	_ = r.Flush() // a failure shows as a gap

	usage, tables := &Usage{Deliveries: map[int64][]byte{}}, map[int64][]op.Delivery{}
	for _, day := range payments {
		if firstDay <= day.Day && day.Day <= lastDay {
			usage.Payments = append(usage.Payments, day)
		}
	}
	for _, segment := range append(slices.Clip(catalog.Closed), catalog.Open) {
		day := segment.StartMillis / MillisPerDay
		if day < firstDay || day > lastDay {
			continue
		}
		if segment == catalog.Open {
			tables[day] = append(tables[day], open...)
		} else if record, err := r.Store.FindRecord(segment, deliveryAccount); err != nil {
			usage.Gaps = append(usage.Gaps, newUnreadableGap(segment))
		} else if record != nil {
			tables[day] = append(tables[day], record.Deliveries...)
		}
	}
	for day, deliveries := range tables {
		usage.Deliveries[day] = codec.Append(nil, &op.ReportDeliveries{Deliveries: deliveries})
	}
	return usage
}

func (r *Recorder) getOpenPaymentsLocked() DayPayments {
	payments := r.payments
	payments.Day = r.catalog.Open.StartMillis / MillisPerDay
	return payments
}

func (r *Recorder) recordDeliveries(encoded []byte) {
	var report op.ReportDeliveries
	_ = codec.Decode(encoded, &report) // the ledger has just encoded it
	for _, row := range report.Deliveries {
		if r.segmentVersion >= op.Version3 || r.deliveries.HasCapacity(row.Title) {
			r.deliveries.AddBounded(row)
		} else {
			// Replicas of 0.3.0 evict nothing.
			row.Title = ""
			r.deliveries.Add(row)
		}
	}
}
