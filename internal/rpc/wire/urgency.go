package wire

import "github.com/novellastream/chunkpay/protocol"

// IsUrgent reports whether a joiner waits for the reply to message, by its sender's own claim.
func IsUrgent(message protocol.RawMessage) bool {
	// protocol.Open.Urgent follows the session, the sequence and UseCash.
	const urgentOffset = 17
	body, isOpen := message.Body(), message.Type() == protocol.TypeOpen || message.Type() == TypeOpenAssigned
	return message.Type() == protocol.TypeStartSession || isOpen && len(body) > urgentOffset && body[urgentOffset] != 0
}
