package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// Settlement is one ordered stream of items from each shard to each other. Both
// ends are replicated state, so the broker that carries messages keeps none.
const (
	settlementVersion  = 1
	maxItemsPerMessage = 4096
	itemSize           = 15
	// MaxSettlementSize is the limit on one settlement message, in bytes.
	MaxSettlementSize = 32 + itemSize*maxItemsPerMessage
)

type itemKind uint8

// The numbers are part of the log format.
const (
	// itemClosed tells the payer's shard that the chain at sequence is closed
	// with value tokens credited.
	itemClosed itemKind = iota + 1
	// itemEnded tells the payee's shard to seal the chains below sequence after
	// value seconds of its own serving time.
	itemEnded
	// itemSealed tells the payer's shard that no token was or will be credited
	// on the chains below sequence that are still open.
	itemSealed
	// itemSuperseded tells the payee's shard that generation value replaced
	// this one, of which only the chains below sequence survived.
	itemSuperseded
	// itemFirstNumber tells the payee's shard that the chain numbers of this generation begin at sequence. It needs op.Version4.
	itemFirstNumber
	// itemChainCount follows an itemEnded with the same sequence, and its value is the epoch's chainCount. It needs op.Version5.
	itemChainCount
)

type settlementItem struct {
	sequence uint64
	value    uint32
	// generation is that of the payer's shard.
	generation uint16
	kind       itemKind
}

func transcodeSettlementItems(c *codec.Codec, items *[]settlementItem, limit int) {
	for index := range codec.List(c, "settlement items", items, limit) {
		item := &(*items)[index]
		c.Fields(itemSize).Uint8((*uint8)(&item.kind)).Uint16(&item.generation).Uint64(&item.sequence).Uint32(&item.value).End()
		switch item.kind {
		case itemClosed, itemEnded, itemSealed, itemSuperseded, itemFirstNumber, itemChainCount:
		default:
			c.Fail(fmt.Errorf("%w: settlement item kind %d", codec.ErrInvalid, item.kind))
		}
	}
}

type settlementMessage struct {
	source, destination uint16
	// start is the position of the first item.
	start Cursor
	// oldestOffset is the first offset that the source still holds.
	oldestOffset uint64
	items        []settlementItem
}

func (m *settlementMessage) transcode(c *codec.Codec) {
	version := uint8(settlementVersion)
	c.Uint8(&version)
	if version != settlementVersion {
		c.Fail(ErrUnsupportedVersion)
	}
	c.Uint16(&m.source)
	c.Uint16(&m.destination)
	m.start.Transcode(c)
	c.Uint64(&m.oldestOffset)
	transcodeSettlementItems(c, &m.items, maxItemsPerMessage)
}

// Transcode implements the binary encoding.
func (m *Cursor) Transcode(c *codec.Codec) {
	c.Uint16(&m.Generation)
	c.Uint64(&m.Offset)
}

// AppendSettlement appends to output a message with the outbox items for
// destination, beginning at from, and returns the number of items in it. If there
// are none, it appends nothing. The cursor from is the last Result.Cursor that
// destination returned, or the zero value.
func (s *Shard) AppendSettlement(output []byte, destination uint16, from Cursor) (message []byte, itemCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counterpart := &s.counterparts[destination]
	skipCount := s.countItemsBefore(counterpart, from)
	items := counterpart.outbox[skipCount:min(skipCount+maxItemsPerMessage, len(counterpart.outbox))]
	if len(items) == 0 {
		return output, 0
	}
	outgoing := settlementMessage{
		source: s.id, destination: destination, items: items, oldestOffset: counterpart.outboxOffset,
		start: Cursor{Generation: s.generation, Offset: counterpart.outboxOffset + uint64(skipCount)},
	}
	c := codec.NewEncoder(output)
	outgoing.transcode(&c)
	return c.Buffer(), len(items)
}

// countItemsBefore returns the number of outbox items before cursor, or 0 if
// cursor is not a position in the outbox.
func (s *state) countItemsBefore(counterpart *counterpart, cursor Cursor) int {
	if count := cursor.Offset - counterpart.outboxOffset; cursor.Generation == s.generation && count <= uint64(len(counterpart.outbox)) {
		return int(count)
	}
	return 0
}

func init() {
	registerHandler((*Shard).acknowledgeItems)
	registerHandler((*Shard).deliverMessage)
}

func (s *Shard) acknowledgeItems(acknowledgement *op.Acknowledge, _ *Result) protocol.Code {
	if acknowledgement.Destination >= s.shardCount {
		return protocol.CodeInvalidArgument
	}
	counterpart := &s.counterparts[acknowledgement.Destination]
	count := s.countItemsBefore(counterpart, Cursor{Generation: acknowledgement.Generation, Offset: acknowledgement.Offset})
	counterpart.outboxOffset += uint64(count)
	if len(counterpart.outbox) <= maxItemsPerMessage {
		counterpart.outbox = slices.Delete(counterpart.outbox, 0, count)
	} else {
		// Moving a long backlog on every acknowledgement would be quadratic.
		counterpart.outbox = counterpart.outbox[count:]
	}
	return protocol.CodeOK
}

func (s *Shard) sendItem(destination uint16, item settlementItem) {
	if destination == s.id {
		s.applyItem(s.id, &item)
	} else {
		s.counterparts[destination].outbox = append(s.counterparts[destination].outbox, item)
	}
}

func (s *Shard) deliverMessage(delivery *op.Deliver, result *Result) protocol.Code {
	message := &s.message
	c := codec.NewDecoder(delivery.Message)
	message.transcode(&c)
	if c.Finish() != nil || message.destination != s.id || message.source == s.id || message.source >= s.shardCount {
		return protocol.CodeMalformed
	}
	cursor := &s.counterparts[message.source].inboxCursor
	if message.start.Generation > cursor.Generation {
		// The source lost state, and its offsets restart from what survived.
		// Applying an item again has no effect.
		*cursor = Cursor{Generation: message.start.Generation}
		s.repeatEpochEnds(message.source)
		s.repeatGenerations(message.source)
	}
	if message.start.Generation == cursor.Generation {
		// The source drops only acknowledged items, so this skips items only
		// if one of the two shards has lost state.
		cursor.Offset = max(cursor.Offset, message.oldestOffset)
		if appliedCount := cursor.Offset - message.start.Offset; appliedCount < uint64(len(message.items)) {
			newItems := message.items[appliedCount:]
			for window := -prefetchLevelCount; window*prefetchWindow < len(newItems); window++ {
				s.prefetchItems(message.source, newItems, window)
				items := selectWindow(newItems, window)
				for index := range items {
					s.applyItem(message.source, &items[index])
				}
				cursor.Offset += uint64(len(items))
			}
		}
	}
	result.Cursor = *cursor
	return protocol.CodeOK
}

func (s *Shard) applyItem(source uint16, item *settlementItem) {
	counterpart := &s.counterparts[source]
	switch item.kind {
	case itemClosed:
		issued := counterpart.findIssued(item.generation)
		if issued == nil || item.sequence < issued.sealed || item.sequence >= issued.next {
			return
		}
		// A skipped number has no record. Only disks that were rolled back can have issued it.
		if record, block := issued.chains.editChain(&s.versions, item.sequence); record != nil && record.length > 0 {
			s.settleChain(source, issued, item.sequence, *record, item.value)
			issued.chains.closeChain(record, block)
		}
	case itemEnded:
		received := counterpart.ensureReceived(item.generation)
		received.epochs = append(received.epochs, epoch{end: item.sequence, deadline: -time.Duration(item.value) * time.Second})
	case itemSealed:
		if issued := counterpart.findIssued(item.generation); issued != nil {
			s.refundSealedChains(source, issued, min(item.sequence, issued.next))
		}
	case itemSuperseded:
		received := counterpart.ensureReceived(item.generation)
		received.successor = uint16(item.value)
		received.survivorCount = item.sequence
	case itemFirstNumber:
		// The snapshot of an earlier version could not hold it.
		if s.version >= op.Version4 {
			counterpart.ensureReceived(item.generation).firstNumber = item.sequence
		}
	case itemChainCount:
		if s.version >= op.Version5 {
			counterpart.ensureReceived(item.generation).setChainCount(item.sequence, item.value)
		}
	}
}
