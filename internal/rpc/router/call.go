package router

import (
	"context"
	"sync/atomic"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Request is one element of CallAll.
type Request struct {
	Shard   uint16
	Account payword.AccountID
	Message protocol.Message
}

// call collects the replies to the requests of one blocking call.
type call struct {
	replies      []protocol.RawMessage
	pendingCount atomic.Int64
	// done is closed when pendingCount reaches 0.
	done       chan struct{}
	adminToken string
}

func newCall(requestCount int) *call {
	c := &call{replies: make([]protocol.RawMessage, requestCount), done: make(chan struct{})}
	c.pendingCount.Store(int64(requestCount))
	return c
}

func (c *call) setReply(index uint64, reply protocol.RawMessage) {
	c.replies[index] = reply
	if c.pendingCount.Add(-1) == 0 {
		close(c.done)
	}
}

// Call sends one request without waiting for Flush, and decodes the answer into
// reply. If ctx ends first, the outcome is unknown.
func (r *Router) Call(ctx context.Context, shard uint16, account payword.AccountID, request, reply protocol.Message) *protocol.Error {
	c := r.startCall(ctx, []Request{{shard, account, request}})
	select {
	case <-c.done:
		return c.replies[0].Decode(reply)
	case <-ctx.Done():
		return protocol.Errorf(protocol.CodeUnknown, "request to shard %d was abandoned: %v", shard, context.Cause(ctx))
	}
}

// CallAll sends requests without waiting for Flush, and returns one reply for
// each within the timeout, even if ctx ends.
func (r *Router) CallAll(ctx context.Context, requests []Request) []protocol.RawMessage {
	if len(requests) == 0 {
		return nil
	}
	c := r.startCall(ctx, requests)
	<-c.done
	return c.replies
}

func (r *Router) startCall(ctx context.Context, requests []Request) *call {
	c := newCall(len(requests))
	if c.adminToken, _ = ctx.Value(adminTokenKey{}).(string); c.adminToken != "" {
		adminCallMutex.Lock()
		defer adminCallMutex.Unlock()
	}
	var message []byte
	for index, request := range requests {
		message = protocol.AppendMessage(message[:0], 1, request.Message)
		if err := r.enqueue(request.Shard, request.Account, message, recipient{call: c, tag: uint64(index)}); err != nil {
			c.setReply(uint64(index), protocol.AppendMessage(nil, 1, err))
		}
	}
	if r.options.FlushDelay == 0 {
		r.Flush()
	}
	return c
}
