package hub

import "github.com/novellastream/chunkpay/protocol"

// sendLedgerReply passes a broker's reply on to v, in its packed form if it has one that v accepts.
func (o *outbox) sendLedgerReply(v *viewer, reply protocol.RawMessage) {
	if v.preferences.PackedReplies && reply.Type() == protocol.TypeOpened && reply.Decode(&o.opened) == nil {
		o.sendMessage(v, reply.RequestID(), &protocol.PackedOpened{Reply: &o.opened})
		return
	}
	o.commitOutput(v, append(o.beginOutput(v), reply...))
}

// selectJoinReply returns the encoding of reply that v accepts.
func (v *viewer) selectJoinReply(reply protocol.Message) protocol.Message {
	if joined, isJoined := reply.(*protocol.Joined); isJoined && v.preferences.PackedReplies {
		return &protocol.PackedJoined{Reply: joined}
	}
	return reply
}
