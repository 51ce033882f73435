package pipeline

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// buildReplies signs the commitments of proposals together, and queues the replies
// to all their batches. The caller must wake the writers of w.recipients.
func (w *worker) buildReplies(proposals []*proposal) {
	w.evictRemovedKeys()
	for _, p := range proposals {
		if p.code == protocol.CodeOK {
			w.collectGrants(p)
		}
	}
	w.counts = requestCounts{}
	for _, p := range proposals {
		w.queueReplies(p)
	}
	for _, work := range w.keyWork {
		work.grants, work.sentCount = work.grants[:0], 0
	}
	w.pipeline.metrics.addCounts(&w.counts)
}

func (w *worker) queueReplies(p *proposal) {
	requests, now := p.requests, time.Now()
	for _, batch := range p.batches {
		if p.code != protocol.CodeOK {
			batch.fail(p.code)
			continue
		}
		w.output = wire.BeginReplies(w.output[:0], batch.id, protocol.CodeOK)
		for index := range batch.requestCount {
			w.appendReply(p, &requests[index], batch.connection.acceptsExtensions, now)
		}
		requests = requests[batch.requestCount:]
		if batch.connection.queue(wire.FinishPacket(w.output, 0)) {
			w.recipients = append(w.recipients, batch.connection)
		}
	}
	if p.entry != nil && p.code == protocol.CodeOK {
		w.pipeline.delays.recordEntry(p, now)
	}
	if p.code == protocol.CodeOK {
		w.recordTrace(p, now)
	}
	if len(p.batches) > 0 {
		w.pipeline.metrics.latency.Observe(now.Sub(p.batches[0].arrival).Seconds())
	}
}

// appendReply appends the reply to r to w.output.
func (w *worker) appendReply(p *proposal, r *request, acceptsExtensions bool, now time.Time) {
	var result *ledger.Result
	if r.operation != noIndex {
		result = &p.results.Operations[r.operation]
		defer chargeUnpaidWrites(p, r, result, now)
		if r.failure == nil && result.Code != protocol.CodeOK {
			if r.failure = protocol.NewError(result.Code); result.Code == protocol.CodeInvalidArgument && p.lacksBillPeriod(r) {
				r.failure = protocol.Errorf(result.Code, "a purchase for the bill needs the bill_period of its quote")
			}
		}
	}
	if r.failure == nil {
		start := len(w.output)
		w.encoder = codec.NewEncoder(protocol.BeginMessage(w.output, r.handler.replyType, r.id))
		if r.failure = r.handler.encodeReply(w, p, r, result, &w.encoder); r.failure == nil {
			w.counts.acknowledged[r.messageType]++
			extensionStart := len(w.encoder.Buffer())
			if acceptsExtensions && r.handler.encodeExtension != nil {
				r.handler.encodeExtension(p, r, &w.encoder)
			}
			w.output = protocol.FinishExtendedMessage(w.encoder.Buffer(), start, extensionStart)
			return
		}
	}
	w.counts.failures[r.failure.Reason]++
	w.output = protocol.AppendMessage(w.output, r.id, r.failure)
}

// chargeUnpaidWrites charges a viewer for the log space of r, which had result.
func chargeUnpaidWrites(p *proposal, r *request, result *ledger.Result, now time.Time) {
	count := 1
	if r.handler.countUnpaid != nil {
		count = r.handler.countUnpaid(p, r, result)
	}
	if r.cost > 0 && count > 0 {
		p.pipeline.limits.recordUnpaidWrites(r.limitKey, count, now)
	}
}
