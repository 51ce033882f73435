package history

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// deliveryAccount is the key of the record that holds a segment's deliveries.
var deliveryAccount payword.AccountID

// playbackAccount is the key of the record that holds a segment's playback. Records have no size, so a field that
// files before op.Version5 lack can only be in a record that they lack too. An account's ID is a hash, and never this text.
var playbackAccount = payword.AccountID([]byte("playback reports"))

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
	// Playback may have several rows for one audience and day.
	Playback map[int64][]op.Playback
	// Gaps lists the times whose files are unreadable.
	Gaps []Gap
}

// ReadUsage returns the usage from firstDay to lastDay. Deliveries and Playback reach back
// only as far as the catalog's segments.
func (r *DurableRecorder) ReadUsage(firstDay, lastDay int64) *Usage {
	r.mutex.Lock()
	catalog, open := r.catalog, Record{Deliveries: slices.Clone(r.deliveries.Rows), Playback: slices.Clone(r.playback.Rows)}
	payments := addPayments(catalog.Payments, r.getOpenPaymentsLocked())
	r.mutex.Unlock()
	_ = r.Flush() // a failure shows as a gap

	usage, tables := &Usage{Deliveries: map[int64][]byte{}, Playback: map[int64][]op.Playback{}}, map[int64][]op.Delivery{}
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
		reports, err := open, error(nil)
		if segment != catalog.Open {
			reports, err = r.readReports(segment)
		}
		if err != nil {
			usage.Gaps = append(usage.Gaps, newUnreadableGap(segment))
			continue
		}
		tables[day] = append(tables[day], reports.Deliveries...)
		usage.Playback[day] = append(usage.Playback[day], reports.Playback...)
	}
	for day, deliveries := range tables {
		usage.Deliveries[day] = codec.Append(nil, &op.ReportDeliveries{Deliveries: deliveries})
	}
	return usage
}

// readReports returns the Deliveries and the Playback of a closed segment.
func (r *DurableRecorder) readReports(segment Segment) (reports Record, err error) {
	for _, account := range []payword.AccountID{deliveryAccount, playbackAccount} {
		record, err := r.Store.FindRecord(segment, account)
		if err != nil {
			return reports, err
		}
		if record != nil {
			reports.Deliveries = append(reports.Deliveries, record.Deliveries...)
			reports.Playback = append(reports.Playback, record.Playback...)
		}
	}
	return reports, nil
}

func (r *Recorder) recordPlayback(encoded []byte) {
	var report op.ReportPlayback
	_ = codec.Decode(encoded, &report) // the ledger has just encoded it
	r.playback.Add(report.Rows...)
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
