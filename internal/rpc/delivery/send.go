package delivery

import (
	"context"
	"sort"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// A gateway sends one row in each rowInterval on average, which bounds the load
	// on the ledger. A catalogue of 10,000 titles takes about four minutes. Each batch
	// costs a TLS handshake, so it is as large as an operation allows.
	rowInterval     = 25 * time.Millisecond
	minSendInterval = 5 * time.Second
	// stopTimeout limits the sending of the remaining rows at the end.
	stopTimeout = time.Second
)

// selectPrefix returns the longest prefix of queue whose operation fits op.MaxPayloadSize.
func selectPrefix[Row any](queue []Row, buildOperation func([]Row) op.Operation) []Row {
	var encoded []byte
	return queue[:sort.Search(len(queue), func(index int) bool {
		encoded = codec.Append(encoded[:0], buildOperation(queue[:index+1]))
		return len(encoded) > op.MaxPayloadSize
	})]
}

// sendBatches implements the Run methods of the collectors.
func sendBatches[Row any](
	ctx context.Context, takeRows func() []Row, selectBatch func([]Row) []Row, send func(context.Context, []Row) *protocol.Error,
) {
	var queue []Row
	delay := minSendInterval
	sendBatch := func(ctx context.Context) (hasMore bool) {
		if len(queue) == 0 {
			queue = takeRows()
		}
		batch := selectBatch(queue)
		if delay = minSendInterval; len(batch) == 0 {
			return false
		}
		failure := send(ctx, batch)
		if failure == nil || failure.Reason == protocol.CodeUnknown || !failure.Reason.Retryable() {
			queue, delay = queue[len(batch):], max(delay, time.Duration(len(batch))*rowInterval)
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
