package history

import (
	"cmp"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// MaxTitleCount is the limit of AddBounded, because viewers choose the titles that they announce.
	MaxTitleCount = 20_000
	// evictedTitleCount is how many rows a full table frees at once. A new title thus has the
	// time of that many further titles to outgrow the smallest rows.
	evictedTitleCount = MaxTitleCount / 8
)

// deliveryAccount is the key of the record that holds a segment's deliveries.
var deliveryAccount payword.AccountID

// DeliveryTable sums deliveries by title. The zero value is empty.
type DeliveryTable struct {
	// Rows must not be modified by callers.
	Rows    []op.Delivery
	indexes map[string]int
}

// Add adds each of deliveries to the row of its title, without a limit on the rows.
func (t *DeliveryTable) Add(deliveries ...op.Delivery) {
	if t.indexes == nil {
		t.indexes = map[string]int{}
	}
	for _, delivery := range deliveries {
		if index, found := t.indexes[delivery.Title]; found {
			t.Rows[index].PeerKiB += delivery.PeerKiB
			t.Rows[index].OriginKiB += delivery.OriginKiB
		} else {
			t.indexes[delivery.Title], t.Rows = len(t.Rows), append(t.Rows, delivery)
		}
	}
}

// AddBounded is Add for at most MaxTitleCount rows. A new title always gets a row: a full
// table first sums its smallest rows under the title "".
func (t *DeliveryTable) AddBounded(delivery op.Delivery) {
	if !t.hasCapacity(delivery.Title) {
		t.evictSmallestRows()
	}
	t.Add(delivery)
}

func (t *DeliveryTable) hasCapacity(title string) bool {
	if len(t.Rows) < MaxTitleCount {
		return true
	}
	_, found := t.indexes[title]
	return found
}

// evictSmallestRows depends only on Rows, so all replicas evict the same rows.
func (t *DeliveryTable) evictSmallestRows() {
	rows := slices.SortedStableFunc(slices.Values(t.Rows), func(a, b op.Delivery) int {
		return cmp.Compare(a.PeerKiB+a.OriginKiB, b.PeerKiB+b.OriginKiB)
	})
	for index := range evictedTitleCount {
		rows[index].Title = ""
	}
	*t = DeliveryTable{}
	t.Add(rows...)
}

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
func (k *Keeper) ReadUsage(firstDay, lastDay int64) *Usage {
	k.mutex.Lock()
	catalog, open := k.catalog, slices.Clone(k.deliveries.Rows)
	payments := addPayments(catalog.Payments, k.getOpenPaymentsLocked())
	k.mutex.Unlock()
	_ = k.Flush() // a failure shows as a gap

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
		} else if record, err := k.Store.FindRecord(segment, deliveryAccount); err != nil {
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
	for _, delivery := range report.Deliveries {
		if r.segmentVersion >= op.Version3 || r.deliveries.hasCapacity(delivery.Title) {
			r.deliveries.AddBounded(delivery)
		} else {
			// Replicas of 0.3.0 evict nothing.
			delivery.Title = ""
			r.deliveries.Add(delivery)
		}
	}
}
