package router

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	batchHeaderSize = wire.PacketHeaderSize + wire.RequestsHeaderSize
	// overloadRetryDelay is the least delay that an overloaded reply asks for.
	overloadRetryDelay = 250 * time.Millisecond
)

// batch is the unit of sending, retrying and timing out. One goroutine at a time
// owns it: the holder of Router.mutex, or the one that removed it from the router.
type batch struct {
	id    uint32
	shard uint16
	// packet is the encoded wire.PacketRequests.
	packet     []byte
	recipients []recipient
	// periodicCount is the number of requests for which wire.IsPeriodic holds.
	periodicCount int
	// deadline is when the first request times out.
	deadline time.Time
	// sentAt is when the batch was last passed to a broker.
	sentAt time.Time
	class  flightClass
	flight flightState
	// isHandedOver is true if that broker has since handed the shard over. Its silence
	// then means a lack of CPU time rather than a fault, so the batch waits until deadline.
	isHandedOver bool
	// urgent is true if a joiner waits for one of the replies.
	urgent bool
	// adminToken is that of all its requests, or "".
	adminToken string
	// replies is scratch space for Options.Deliver.
	replies []Reply
}

// recipient says where the reply to one request goes.
type recipient struct {
	tag uint64
	// call is nil for Submit. Otherwise tag is the index of the request in it.
	call      *call
	requestID uint32
}

func (r *Router) newBatchLocked(shard uint16) *batch {
	b, _ := r.batchPool.Get().(*batch)
	if b == nil {
		b = new(batch)
	}
	r.lastBatchID++
	b.id, b.shard, b.deadline, b.urgent = r.lastBatchID, shard, time.Now().Add(r.options.Timeout), false
	b.packet, b.periodicCount = wire.BeginRequests(b.packet[:0], b.id, shard), 0
	return b
}

func (b *batch) hasCapacity(size int) bool {
	return len(b.recipients) < wire.MaxBatchRequests && len(b.packet)-wire.PacketHeaderSize+size <= wire.MaxRequestsSize
}

func (b *batch) add(account payword.AccountID, message protocol.RawMessage, to recipient) {
	to.requestID, b.urgent = message.RequestID(), b.urgent || wire.IsUrgent(message)
	b.packet = append(append(b.packet, account[:]...), message...)
	b.recipients = append(b.recipients, to)
	if wire.IsPeriodic(message.Type()) {
		b.periodicCount++
	}
}

// extractBatchLocked moves the requests that match, from the complete batch b to a new one, which
// it returns. If all match, it returns b, and if none does, nil.
func (r *Router) extractBatchLocked(b *batch, matches func(payword.AccountID, protocol.RawMessage) bool) *batch {
	extracted := r.newBatchLocked(b.shard)
	requests, recipients, wasUrgent := b.packet[batchHeaderSize:], b.recipients, b.urgent
	b.packet, b.recipients = b.packet[:batchHeaderSize], b.recipients[:0]
	for rest, index := requests, 0; index < len(recipients); index++ {
		account, message, next, _ := wire.SplitRequest(rest) // enqueue has checked each message.
		if rest = next; matches(*account, message) {
			extracted.add(*account, message, recipients[index])
		} else {
			b.add(*account, message, recipients[index])
		}
	}
	switch b.urgent = wasUrgent; len(extracted.recipients) {
	case 0:
		r.recycleBatch(extracted)
		return nil
	case len(recipients):
		r.recycleBatch(extracted)
		b.packet, b.recipients = b.packet[:batchHeaderSize+len(requests)], recipients
		return b
	}
	extracted.deadline = b.deadline
	wire.FinishPacket(extracted.packet, 0)
	wire.FinishPacket(b.packet, 0)
	return extracted
}

// requestBytes returns the batch's share of Router.queuedBytes.
func (b *batch) requestBytes() int { return len(b.packet) - batchHeaderSize }

// deliverReplies passes one message of encoded to each recipient and recycles b.
// If encoded does not match the batch, it returns an error and delivers nothing.
func (r *Router) deliverReplies(b *batch, encoded []byte) error {
	b.replies = b.replies[:0]
	for index, to := range b.recipients {
		message, rest, err := protocol.SplitMessage(encoded)
		if err != nil {
			return fmt.Errorf("reply %d of batch %d: %w", index, b.id, err)
		}
		if message.RequestID() != to.requestID {
			return fmt.Errorf("reply %d of batch %d has request ID %d, expected %d", index, b.id, message.RequestID(), to.requestID)
		}
		b.replies, encoded = append(b.replies, Reply{Tag: to.tag, Message: message}), rest
	}
	r.completeBatch(b)
	return nil
}

// failBatches answers every request of batches with code, and recycles them.
func (r *Router) failBatches(batches []*batch, code protocol.Code) {
	for _, b := range batches {
		var encoded []byte
		b.replies = b.replies[:0]
		for _, to := range b.recipients {
			start := len(encoded)
			encoded = protocol.AppendMessage(encoded, to.requestID, newFailure(code))
			b.replies = append(b.replies, Reply{Tag: to.tag, Message: encoded[start:]})
		}
		r.completeBatch(b)
	}
}

// completeBatch delivers b.replies, which has one element per recipient.
func (r *Router) completeBatch(b *batch) {
	tagged := b.replies[:0]
	for index, to := range b.recipients {
		if to.call != nil {
			to.call.setReply(to.tag, bytes.Clone(b.replies[index].Message))
		} else {
			tagged = append(tagged, b.replies[index])
		}
	}
	if len(tagged) > 0 {
		r.options.Deliver(tagged)
	}
	r.recycleBatch(b)
}

func (r *Router) recycleBatch(b *batch) {
	clear(b.replies)
	clear(b.recipients)
	b.recipients = b.recipients[:0]
	r.batchPool.Put(b)
}

// newFailure returns the reply for code. Overload carries a randomized retry
// delay, so that refused clients do not return together.
func newFailure(code protocol.Code) *protocol.Error {
	failure := protocol.NewError(code)
	if code == protocol.CodeOverloaded {
		failure.RetryAfterMillis = uint32((overloadRetryDelay + rand.N(overloadRetryDelay)).Milliseconds())
	}
	return failure
}
