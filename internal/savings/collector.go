package savings

import (
	"context"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/history"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/sleep"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// A gateway sends batchSize titles in each sendInterval, which bounds the load
	// on the ledger. A catalogue of 10,000 titles takes about four minutes.
	sendInterval = 5 * time.Second
	batchSize    = 200
	// stopTimeout limits the sending of the remaining titles at the end.
	stopTimeout = time.Second
)

// Collector sums the reports of a gateway's viewers by title. The zero value is
// ready, and its methods are safe for concurrent use.
type Collector struct {
	mutex   sync.Mutex
	pending history.DeliveryTable
}

// Add adds the bytes of report to title.
func (c *Collector) Add(title string, report *protocol.Report) {
	if report.PeerKiB > 0 || report.OriginKiB > 0 {
		c.addDeliveries(op.Delivery{Title: title, PeerKiB: uint64(report.PeerKiB), OriginKiB: uint64(report.OriginKiB)})
	}
}

func (c *Collector) addDeliveries(deliveries ...op.Delivery) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending.Add(deliveries...)
}

func (c *Collector) takeDeliveries() []op.Delivery {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rows := c.pending.Rows
	c.pending = history.DeliveryTable{}
	return rows
}

// Run passes the sums to send until ctx ends, and then the remaining ones. It repeats
// a refused batch, but not one whose outcome is unknown, so nothing counts twice.
func (c *Collector) Run(ctx context.Context, send func(context.Context, []op.Delivery) *protocol.Error) {
	var queue []op.Delivery
	sendBatch := func(ctx context.Context) (hasMore bool) {
		if len(queue) == 0 {
			queue = c.takeDeliveries()
		}
		batch := queue[:min(batchSize, len(queue))]
		if len(batch) == 0 {
			return false
		}
		failure := send(ctx, batch)
		if failure == nil || failure.Reason == protocol.CodeUnknown {
			queue = queue[len(batch):]
		}
		return failure == nil
	}
	// A batch in transit at the end of ctx is completed, since its outcome would be unknown.
	sending, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, cancel) })()
	for sleep.For(ctx, sendInterval) == nil {
		sendBatch(sending)
	}
	for sendBatch(sending) {
	}
}
