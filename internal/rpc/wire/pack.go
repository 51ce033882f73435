package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Gateways of release 0.3.0 pack their requests under a backlog, and so may during a
// rolling upgrade. A PacketPackedRequests is a PacketRequests in which each
// redemption is a mask of 2 bytes and the fields whose bit is set. The other fields equal
// the prediction: the previous redemption of the packet, with the sender as payee and the
// anchor as token. Any bytes survive packing unchanged. See journal/congestion.md.

// Offsets in the encoding of a payword.Redemption.
const (
	payeeOffset    = 57
	anchorOffset   = 83
	tokenOffset    = 133
	finalOffset    = 167
	redemptionSize = 168
	// redeemPrefixSize covers the header, the shard and the count of a protocol.Redeem.
	redeemPrefixSize = protocol.HeaderSize + 3
)

// fieldOffsets divides a redemption into at most 16 fields. They are: payer shard,
// generation and payee shard, the two halves of the sequence, salt, length, price and fee,
// class, payer, payee, nonce, key ID, anchor, index and token, and final.
var fieldOffsets = [...]uint8{0, 2, 6, 10, 14, 30, 32, 40, 41, payeeOffset, 73, 81, anchorOffset, tokenOffset, finalOffset, redemptionSize}

// countRedemptions returns the number of redemptions that fill a message with the given
// header, or 0 if it is not a protocol.Redeem of such a size.
func countRedemptions(header protocol.RawMessage) int {
	size := protocol.HeaderSize + int(binary.LittleEndian.Uint16(header[protocol.HeaderSize-2:])) - redeemPrefixSize
	if header.Type() != protocol.TypeRedeem || size%redemptionSize != 0 {
		return 0
	}
	return size / redemptionSize
}

// HasFinalRedemption reports whether message is a redemption request that closes a chain.
func HasFinalRedemption(message protocol.RawMessage) bool {
	if body := message.Body(); message.Type() == protocol.TypePackedRedeem {
		return len(body) > 2 && body[2] != 0
	}
	for index := range countRedemptions(message) {
		if message[redeemPrefixSize+index*redemptionSize+finalOffset] != 0 {
			return true
		}
	}
	return false
}

// prediction is the expected encoding of the next redemption.
type prediction [redemptionSize]byte

// predictField returns the bytes of a field. The fields before it must be final.
func (p *prediction) predictField(index int) []byte {
	start, end := fieldOffsets[index], fieldOffsets[index+1]
	if start == tokenOffset {
		copy(p[start:end], p[anchorOffset:])
	}
	return p[start:end]
}

// UnpackRequests appends to output the payload of the PacketRequests whose packed payload is packed.
func UnpackRequests(output, packed []byte) ([]byte, error) {
	truncated := false
	take := func(size int) (taken []byte) {
		if truncated = truncated || size > len(packed); truncated {
			return make([]byte, size)
		}
		taken, packed = packed[:size], packed[size:]
		return taken
	}
	var predicted prediction
	output = append(output, take(RequestsHeaderSize)...)
	for len(packed) > 0 && !truncated && len(output) <= MaxRequestsSize {
		account, header := take(len(payword.AccountID{})), take(protocol.HeaderSize)
		count, bodySize := countRedemptions(header), int(binary.LittleEndian.Uint16(header[protocol.HeaderSize-2:]))
		output = append(append(append(output, account...), header...), take(bodySize-count*redemptionSize)...)
		copy(predicted[payeeOffset:], account)
		for range count {
			mask := binary.LittleEndian.Uint16(take(2))
			for index := range len(fieldOffsets) - 1 {
				if field := predicted.predictField(index); mask&(1<<index) != 0 {
					copy(field, take(len(field)))
				}
			}
			output = append(output, predicted[:]...)
		}
	}
	if truncated || len(output) > MaxRequestsSize {
		return nil, fmt.Errorf("packed batch is truncated or exceeds %d bytes", MaxRequestsSize)
	}
	return output, nil
}
