package router

import (
	"bytes"
	"context"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// CallWithLateReply is Call, and returns a channel if the outcome is unknown because a silent broker has
// lost its shard. That broker may only have been slow. The channel receives its answer, or is closed without one.
func (r *Router) CallWithLateReply(ctx context.Context, shard uint16, account payword.AccountID, request, reply protocol.Message) (*protocol.Error, <-chan protocol.RawMessage) {
	c := r.startCall(ctx, []Request{{shard, account, request}})
	select {
	case <-c.done:
		return c.replies[0].Decode(reply), c.lateReply
	case <-ctx.Done():
		return protocol.Errorf(protocol.CodeUnknown, "request to shard %d was abandoned: %v", shard, context.Cause(ctx)), nil
	}
}

// lateRecipients has the channels of one batch, by the index of the request.
type lateRecipients map[int]chan protocol.RawMessage

// expectLateRepliesLocked precedes the end of b as unknown. The broker answers every batch, or the connection ends.
func (l *link) expectLateRepliesLocked(b *batch) {
	recipients := lateRecipients{}
	for index, to := range b.recipients {
		if to.call != nil && len(to.call.replies) == 1 {
			to.call.lateReply = make(chan protocol.RawMessage, 1)
			recipients[index] = to.call.lateReply
		}
	}
	if len(recipients) > 0 {
		l.lateBatches[b.id] = recipients
	}
}

// deliverReplies passes on the messages of encoded, which is empty if the batch has failed, and closes every channel.
func (recipients lateRecipients) deliverReplies(encoded []byte) {
	for index := 0; len(encoded) > 0; index++ {
		message, rest, err := protocol.SplitMessage(encoded)
		if err != nil {
			break
		}
		if encoded = rest; recipients[index] != nil {
			recipients[index] <- bytes.Clone(message)
		}
	}
	for _, channel := range recipients {
		close(channel)
	}
}
