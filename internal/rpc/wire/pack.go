package wire

import (
	"github.com/novellastream/chunkpay/protocol"
)

// Offsets in the encoding of a payword.Redemption.
const (
	finalOffset    = 167
	redemptionSize = 168
	// redeemPrefixSize covers the header, the shard and the count of a protocol.Redeem.
	redeemPrefixSize = protocol.HeaderSize + 3
)

// countRedemptions returns the number of redemptions that fill the body of message, or 0 if
// it is not a protocol.Redeem of such a size.
func countRedemptions(message protocol.RawMessage) int {
	size := protocol.HeaderSize + len(message.Body()) - redeemPrefixSize
	if message.Type() != protocol.TypeRedeem || size%redemptionSize != 0 {
		return 0
	}
	return size / redemptionSize
}

// IsRedemption reports whether messageType is one of the encodings of a protocol.Redeem.
func IsRedemption(messageType protocol.Type) bool {
	return messageType == protocol.TypeRedeem || messageType == protocol.TypePackedRedeem || messageType == protocol.TypeShortRedeem
}

// HasFinalRedemption reports whether message is a redemption request that closes a chain.
func HasFinalRedemption(message protocol.RawMessage) bool {
	if body := message.Body(); message.Type() == protocol.TypePackedRedeem {
		return len(body) > 2 && body[2] != 0
	} else if message.Type() == protocol.TypeShortRedeem {
		return len(body) > 0 && body[0] != 0
	}
	for index := range countRedemptions(message) {
		if message[redeemPrefixSize+index*redemptionSize+finalOffset] != 0 {
			return true
		}
	}
	return false
}
