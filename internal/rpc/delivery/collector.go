// Package delivery sums what viewers report, by title and by audience. Gateways send the sums
// to a broker, which stores them in the ledger's history.
package delivery

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Delivery is what a gateway sends of one title.
type Delivery struct {
	op.Delivery
	// Reporter is the latest account to report the title, for a TitleFilter. It is not stored.
	Reporter payword.AccountID `json:",omitzero"`
}

// BuildOperation returns the operation that stores deliveries.
func BuildOperation(deliveries []Delivery) *op.ReportDeliveries {
	rows := make([]op.Delivery, len(deliveries))
	for index := range rows {
		rows[index] = deliveries[index].Delivery
	}
	return &op.ReportDeliveries{Deliveries: rows}
}

// Collector sums the reports of a gateway's viewers by title. The zero value is
// ready, and its methods are safe for concurrent use.
type Collector struct {
	mutex   sync.Mutex
	pending Table
	quota   titleQuota
	// reporters has the latest account to report each pending title.
	reporters         map[string]payword.AccountID
	hasLastSendFailed atomic.Bool
}

// HasLastSendFailed reports whether the previous batch of Run has failed.
func (c *Collector) HasLastSendFailed() bool { return c.hasLastSendFailed.Load() }

// Add adds the bytes that account has reported at now to title, or to "" if title exceeds the account's quota.
func (c *Collector) Add(account payword.AccountID, title string, report *protocol.Report, now time.Time) {
	if report.PeerKiB == 0 && report.OriginKiB == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.quota.admitTitle(account, title, now) || len(c.reporters) >= maxKnownTitleCount {
		title = ""
	}
	if c.reporters == nil {
		c.reporters = map[string]payword.AccountID{}
	}
	c.reporters[title] = account
	c.pending.AddBounded(op.Delivery{Title: title, PeerKiB: uint64(report.PeerKiB), OriginKiB: uint64(report.OriginKiB)})
}

func (c *Collector) takeDeliveries() (deliveries []Delivery) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, row := range c.pending.Rows {
		deliveries = append(deliveries, Delivery{row, c.reporters[row.Title]})
	}
	c.pending, c.reporters = Table{}, nil
	return deliveries
}

// SelectBatch returns the longest prefix of queue whose encoding fits one op.ReportDeliveries.
func SelectBatch(queue []Delivery) []Delivery {
	return selectPrefix(queue, func(batch []Delivery) op.Operation { return BuildOperation(batch) })
}

// Run passes the sums to send until ctx ends, and then the remaining ones. It repeats
// a batch after a retryable refusal, but not after an unknown outcome, so nothing counts twice.
func (c *Collector) Run(ctx context.Context, send func(context.Context, []Delivery) *protocol.Error) {
	sendBatches(ctx, c.takeDeliveries, SelectBatch, func(ctx context.Context, batch []Delivery) *protocol.Error {
		failure := send(ctx, batch)
		c.hasLastSendFailed.Store(failure != nil)
		return failure
	})
}
