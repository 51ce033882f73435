// Package delivery sums the bytes that viewers report for each title. Gateways send the sums
// to a broker, which stores them in the ledger's history.
package delivery

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// A gateway sends one title in each titleInterval on average, which bounds the load
	// on the ledger. A catalogue of 10,000 titles takes about four minutes. Each batch
	// costs a TLS handshake, so it is as large as an operation allows.
	titleInterval   = 25 * time.Millisecond
	minSendInterval = 5 * time.Second
	// stopTimeout limits the sending of the remaining titles at the end.
	stopTimeout = time.Second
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
	var encoded []byte
	return queue[:sort.Search(len(queue), func(index int) bool {
		encoded = codec.Append(encoded[:0], BuildOperation(queue[:index+1]))
		return len(encoded) > op.MaxPayloadSize
	})]
}

// Run passes the sums to send until ctx ends, and then the remaining ones. It repeats
// a batch after a retryable refusal, but not after an unknown outcome, so nothing counts twice.
func (c *Collector) Run(ctx context.Context, send func(context.Context, []Delivery) *protocol.Error) {
	var queue []Delivery
	delay := minSendInterval
	sendBatch := func(ctx context.Context) (hasMore bool) {
		if len(queue) == 0 {
			queue = c.takeDeliveries()
		}
		batch := SelectBatch(queue)
		if delay = minSendInterval; len(batch) == 0 {
			return false
		}
		failure := send(ctx, batch)
		c.hasLastSendFailed.Store(failure != nil)
		if failure == nil || failure.Reason == protocol.CodeUnknown || !failure.Reason.Retryable() {
			queue, delay = queue[len(batch):], max(delay, time.Duration(len(batch))*titleInterval)
		}
		return failure == nil
	}
	// A batch in transit at the end of ctx is completed, since its outcome would be unknown.
	sending, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, cancel) })()
	for sleep.For(ctx, delay) == nil {
		sendBatch(sending)
	}
	for sendBatch(sending) {
	}
}
