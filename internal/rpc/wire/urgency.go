package wire

import "github.com/novellastream/chunkpay/protocol"

// IsUrgent reports whether a joiner waits for the reply to message, by its sender's own claim.
func IsUrgent(message protocol.RawMessage) bool {
	// protocol.Open.Urgent follows the session, the sequence and UseCash.
	const urgentOffset = 17
	body, messageType := message.Body(), message.Type()
	isOpen := messageType == protocol.TypeOpen || messageType == TypeOpenAssigned || messageType == TypeOpenUnproven
	return messageType == protocol.TypeStartSession || isOpen && len(body) > urgentOffset && body[urgentOffset] != 0
}
