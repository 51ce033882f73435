package wire

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// BatchVersion is the version of the protocol between routers and brokers.
//
// Each direction of a connection is a sequence of packets:
//
//	payload size  4 bytes, little-endian
//	kind          1 byte
//	payload
const BatchVersion = 1

// BatchProtocol is the ALPN name of the batch protocol on a broker's port.
const BatchProtocol = "chunkpay-batch"

// PacketKind identifies the payload of a packet.
type PacketKind uint8

// The kinds of packet.
const (
	// PacketHello is the first packet of a router: BatchVersion and the shard
	// count, 2 bytes each. A byte of flags may follow.
	PacketHello PacketKind = iota + 1
	// PacketRefusal ends a connection. Its payload is the cause, as text.
	PacketRefusal
	// PacketPing asks for a PacketLeadership. Its payload is empty, or PingWithdrawn.
	PacketPing
	// PacketLeadership has one byte per shard: ClaimElected or ClaimHandedOver if the broker
	// serves the shard, otherwise 0. A broker sends it after every change.
	PacketLeadership
	// PacketMetadata holds a Metadata. A broker sends it after every change.
	PacketMetadata
	// PacketRequests is a batch for one shard: a batch ID of 4 bytes, the shard
	// in 2 bytes, and then, for each request, an account ID and a message.
	PacketRequests
	// PacketReplies answers a batch: the batch ID, a Code, and then, if the
	// code is CodeOK, one message for each request, in order. Any other code
	// applies to every request of the batch.
	PacketReplies
	// PacketTrackerReady answers HelloRequestsTracker with the broker's ID, in 2 bytes. After
	// HelloAcceptsExtensions, a byte of flags follows, such as TrackerAcceptsExtensions.
	PacketTrackerReady
	// PacketTracker holds items for or from the broker's tracker; see tracker.go.
	PacketTracker
	// PacketUrgentTracker is a PacketTracker whose replies do not wait for the batch window.
	PacketUrgentTracker
)

// Claims of a PacketLeadership.
const (
	ClaimElected byte = iota + 1
	// ClaimHandedOver says that the previous leader was running, and will answer its batches.
	ClaimHandedOver
)

// PingWithdrawn is in each heartbeat of a gateway that leaves new viewers to other hosts.
const PingWithdrawn = "\x01"

// HelloRequestsTracker is the flag with which a gateway asks for a broker's tracker.
const HelloRequestsTracker = 1

// HelloAcceptsExtensions is the flag with which a router permits replies that have an extension. A router of
// release 0.5.0 lacks it, and sets bit 2 for another purpose.
const HelloAcceptsExtensions = 1 << 3

// TrackerAcceptsExtensions is the flag with which a tracker permits items that have an extension.
// A tracker of release 0.5.0 sends no flags.
const TrackerAcceptsExtensions = 1

// Routers of release 0.5.0 set the hello flag 1 << 2, which brokers ignore. It must stay unused.

// Sizes and limits of the batch protocol.
const (
	PacketHeaderSize   = 5
	RequestsHeaderSize = 6
	RepliesHeaderSize  = 5
	// MaxBatchRequests is the limit on the requests of one batch.
	MaxBatchRequests = 2048
	// MaxRequestsSize is the limit on the payload of a router's packet.
	MaxRequestsSize = 512 << 10
	// MaxRepliesSize is the limit on the payload of a broker's packet.
	MaxRepliesSize = 16 << 20
)

// BeginPacket appends a packet header to output. The caller appends the payload
// and then calls FinishPacket.
func BeginPacket(output []byte, kind PacketKind) []byte {
	return append(output, 0, 0, 0, 0, byte(kind))
}

// FinishPacket sets the payload size of the packet that begins at output[start].
func FinishPacket(output []byte, start int) []byte {
	binary.LittleEndian.PutUint32(output[start:], uint32(len(output)-start-PacketHeaderSize))
	return output
}

// AppendPacket appends a complete packet to output.
func AppendPacket(output []byte, kind PacketKind, payload []byte) []byte {
	return FinishPacket(append(BeginPacket(output, kind), payload...), len(output))
}

// ReadPacket reads one packet with a payload of at most limit bytes. The payload
// reuses the capacity of buffer.
func ReadPacket(reader io.Reader, buffer []byte, limit int) (PacketKind, []byte, error) {
	header := slices.Grow(buffer[:0], PacketHeaderSize)[:PacketHeaderSize]
	if _, err := io.ReadFull(reader, header); err != nil {
		return 0, nil, err
	}
	size, kind := binary.LittleEndian.Uint32(header), PacketKind(header[4])
	if uint64(size) > uint64(limit) {
		return 0, nil, fmt.Errorf("packet of kind %d has %d bytes, maximum %d", kind, size, limit)
	}
	payload := slices.Grow(header[:0], int(size))[:size]
	if _, err := io.ReadFull(reader, payload); err != nil {
		return 0, nil, fmt.Errorf("read %d bytes of a packet of kind %d: %w", size, kind, err)
	}
	return kind, payload, nil
}

// EncodeBatchHello returns the payload of a PacketHello.
func EncodeBatchHello(shardCount uint16) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(nil, BatchVersion), shardCount)
}

// HasHelloFlag reports whether the payload of a PacketHello sets flag.
func HasHelloFlag(payload []byte, flag byte) bool { return len(payload) > 4 && payload[4]&flag != 0 }

// CheckBatchHello checks the first packet of a connection.
func CheckBatchHello(kind PacketKind, payload []byte, shardCount uint16) error {
	if kind != PacketHello || len(payload) < 4 {
		return fmt.Errorf("first packet has kind %d and %d bytes, expected a hello", kind, len(payload))
	}
	if version := binary.LittleEndian.Uint16(payload); version != BatchVersion {
		return fmt.Errorf("batch protocol version %d is not supported, expected %d", version, BatchVersion)
	}
	if count := binary.LittleEndian.Uint16(payload[2:]); count != shardCount {
		return fmt.Errorf("router is configured for %d shards, but the cluster has %d", count, shardCount)
	}
	return nil
}

// BeginRequests appends the start of a PacketRequests to output.
func BeginRequests(output []byte, batchID uint32, shard uint16) []byte {
	output = binary.LittleEndian.AppendUint32(BeginPacket(output, PacketRequests), batchID)
	return binary.LittleEndian.AppendUint16(output, shard)
}

// SplitRequests parses the header of the payload of a PacketRequests.
func SplitRequests(payload []byte) (batchID uint32, shard uint16, requests []byte, err error) {
	if len(payload) < RequestsHeaderSize {
		return 0, 0, nil, fmt.Errorf("batch has %d bytes, minimum %d", len(payload), RequestsHeaderSize)
	}
	return binary.LittleEndian.Uint32(payload), binary.LittleEndian.Uint16(payload[4:]), payload[RequestsHeaderSize:], nil
}

// SplitRequest returns the first request of a batch and the bytes after it.
func SplitRequest(requests []byte) (account *payword.AccountID, message protocol.RawMessage, rest []byte, err *protocol.Error) {
	if len(requests) < len(account) {
		return nil, nil, nil, protocol.Errorf(protocol.CodeMalformed, "request has %d bytes, fewer than an account ID", len(requests))
	}
	message, rest, err = protocol.SplitMessage(requests[len(account):])
	return (*payword.AccountID)(requests), message, rest, err
}

// BeginReplies appends the start of a PacketReplies to output.
func BeginReplies(output []byte, batchID uint32, code protocol.Code) []byte {
	return append(binary.LittleEndian.AppendUint32(BeginPacket(output, PacketReplies), batchID), byte(code))
}

// SplitReplies parses the header of the payload of a PacketReplies.
func SplitReplies(payload []byte) (batchID uint32, code protocol.Code, replies []byte, err error) {
	if len(payload) < RepliesHeaderSize {
		return 0, 0, nil, fmt.Errorf("reply batch has %d bytes, minimum %d", len(payload), RepliesHeaderSize)
	}
	return binary.LittleEndian.Uint32(payload), protocol.Code(payload[4]), payload[RepliesHeaderSize:], nil
}
