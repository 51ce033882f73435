// Package savings reports the CDN bytes that peers have replaced, and what that saved.
//
// The ledger knows how many chunks were paid for, but neither their titles nor their
// sizes, nor the origin's bytes. Those come from viewers' reports, which gateways sum
// in a [delivery.Collector]. Reports can lie, so they never raise a day above the ledger.
package savings

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/delivery"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	bytesPerGB            = 1e9
	microCreditsPerCredit = 1e6
	// maxRowKiB is 64 PiB for one title and day. It keeps false reports from overflowing the sum of a day.
	maxRowKiB = 1 << 46
)

// Report is the answer to a Query.
type Report struct {
	Query
	// Rows is in order of date, and then of falling PeerBytes.
	Rows  []Row `json:"rows"`
	Total Row   `json:"total"`
	// Groups compares the playback of the accounts in the rollout with that of the others.
	Groups []GroupRow `json:"groups"`
	// Gaps lists the times whose titles and origin bytes are unreadable.
	Gaps []history.Gap `json:"gaps"`
}

// Row sums one day, one title, or one title on one day.
type Row struct {
	Date string `json:"date,omitempty"`
	// Title is also empty for chunks that no report attributes.
	Title string `json:"title,omitempty"`
	// PeerBytes is ReportedPeerBytes, but at most manifest.ChunkSize for each of a day's
	// PaidChunks. On a day without reported peer bytes, it is that limit.
	PeerBytes         int64 `json:"peer_bytes"`
	OriginBytes       int64 `json:"origin_bytes"`
	ReportedPeerBytes int64 `json:"reported_peer_bytes"`
	// TURNBytes is the part of PeerBytes that TURN servers have relayed, which saves nothing. Reports give
	// only its share of each day.
	TURNBytes int64 `json:"turn_bytes"`
	// PaidChunks and CreditPaid come from the ledger, and are divided among a day's
	// titles by ReportedPeerBytes. CreditPaid is in micro-credits, net of fees.
	PaidChunks int64 `json:"paid_chunks"`
	CreditPaid int64 `json:"credit_paid"`
	// Saved is the CDN's price of PeerBytes less TURNBytes, and NetSaved is that less the value of CreditPaid.
	Saved    float64 `json:"saved"`
	NetSaved float64 `json:"net_saved"`
}

func (r *Row) add(other *Row) {
	r.PeerBytes += other.PeerBytes
	r.OriginBytes += min(other.OriginBytes, math.MaxInt64-r.OriginBytes)
	r.ReportedPeerBytes += min(other.ReportedPeerBytes, math.MaxInt64-r.ReportedPeerBytes)
	r.TURNBytes += other.TURNBytes
	r.PaidChunks += other.PaidChunks
	r.CreditPaid += other.CreditPaid
}

func (r *Row) setPrices(query *Query) {
	roundMoney := func(amount float64) float64 { return math.Round(amount*1e6) / 1e6 }
	r.Saved = roundMoney(float64(r.PeerBytes-r.TURNBytes) / bytesPerGB * query.CDNPrice)
	r.NetSaved = roundMoney(r.Saved - float64(r.CreditPaid)/microCreditsPerCredit*query.CreditValue)
}

// day is what all shards know about one day.
type day struct {
	paidChunks, creditPaid int64
	deliveries             delivery.Table
	playback               []op.Playback
}

// BuildReport combines the usage of all shards.
func BuildReport(query Query, shards []*history.Usage) (*Report, error) {
	report, days := &Report{Query: query, Rows: []Row{}, Gaps: []history.Gap{}}, map[int64]*day{}
	editDay := func(number int64) *day {
		days[number] = cmp.Or(days[number], new(day))
		return days[number]
	}
	for _, usage := range shards {
		report.Gaps = append(report.Gaps, usage.Gaps...)
		for _, payments := range usage.Payments {
			editDay(payments.Day).paidChunks += payments.TokenCount
			editDay(payments.Day).creditPaid += payments.Earned
		}
		for number, rows := range usage.Playback {
			editDay(number).playback = append(editDay(number).playback, rows...)
		}
		for number, encoded := range usage.Deliveries {
			var decoded op.ReportDeliveries
			if err := codec.Decode(encoded, &decoded); err != nil {
				return nil, fmt.Errorf("deliveries of %s: %w", formatDay(number), err)
			}
			editDay(number).deliveries.Add(decoded.Deliveries...)
		}
	}
	indexes := map[[2]string]int{}
	for _, number := range slices.Sorted(maps.Keys(days)) {
		date := formatDay(number)
		for _, row := range days[number].divideAmongTitles() {
			report.Total.add(&row)
			key := query.By.selectKey(date, row.Title)
			index, exists := indexes[key]
			if !exists {
				index, indexes[key], report.Rows = len(report.Rows), len(report.Rows), append(report.Rows, Row{Date: key[0], Title: key[1]})
			}
			report.Rows[index].add(&row)
		}
	}
	for index := range report.Rows {
		report.Rows[index].setPrices(&query)
	}
	report.Total.setPrices(&query)
	report.Groups = compareGroups(query.Compare, days)
	slices.SortFunc(report.Rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(a.Date, b.Date), cmp.Compare(b.PeerBytes, a.PeerBytes), cmp.Compare(a.Title, b.Title))
	})
	return report, nil
}

func formatDay(number int64) string {
	return time.UnixMilli(number * history.MillisPerDay).UTC().Format(time.DateOnly)
}

// divideAmongTitles returns rows whose sums are exactly those of the day.
func (d *day) divideAmongTitles() (rows []Row) {
	var reportedKiB, cumulativeKiB uint64
	for _, delivery := range d.deliveries.Rows {
		reportedKiB += min(delivery.PeerKiB, maxRowKiB)
	}
	whole := Row{PeerBytes: d.paidChunks * manifest.ChunkSize, PaidChunks: d.paidChunks, CreditPaid: d.creditPaid}
	if reportedKiB > 0 {
		whole.PeerBytes = min(whole.PeerBytes, int64(min(reportedKiB, math.MaxInt64>>10)<<10))
	}
	whole.TURNBytes = d.estimateTURNBytes(whole.PeerBytes)
	if reportedKiB == 0 && d.paidChunks > 0 {
		rows = append(rows, whole)
	}
	for _, delivery := range d.deliveries.Rows {
		delivery.PeerKiB, delivery.OriginKiB = min(delivery.PeerKiB, maxRowKiB), min(delivery.OriginKiB, maxRowKiB)
		findShare := func(amount int64) int64 {
			return scale(amount, cumulativeKiB+delivery.PeerKiB, reportedKiB) - scale(amount, cumulativeKiB, reportedKiB)
		}
		rows = append(rows, Row{
			Title: delivery.Title, OriginBytes: int64(delivery.OriginKiB << 10), ReportedPeerBytes: int64(delivery.PeerKiB << 10),
			PeerBytes: findShare(whole.PeerBytes), TURNBytes: findShare(whole.TURNBytes),
			PaidChunks: findShare(whole.PaidChunks), CreditPaid: findShare(whole.CreditPaid),
		})
		cumulativeKiB += delivery.PeerKiB
	}
	return rows
}

// scale returns amount × part / whole without overflow, for a part of at most whole.
func scale(amount int64, part, whole uint64) int64 {
	if part == 0 {
		return 0
	}
	high, low := bits.Mul64(uint64(amount), part)
	quotient, _ := bits.Div64(high, low, whole)
	return int64(quotient)
}
