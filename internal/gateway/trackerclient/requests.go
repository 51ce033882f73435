package trackerclient

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

// Link is an available tracker.
type Link struct {
	router.Tracker
	// Removed is true once the tracker has become unavailable. If it returns, it has a new link.
	Removed bool
	// isBacklogged is that of the last wire.Backlog.
	isBacklogged bool
	// requests holds the unanswered requests, oldest first.
	requests []Request
}

// Request is a request of a viewer that a tracker has not answered.
type Request struct {
	Peer      protocol.PeerID
	RequestID uint32
	// CandidateCount is protocol.FindPeers.Count.
	CandidateCount uint8
	// IsUrgent is true if a ledger request waits for the reply.
	IsUrgent bool
	// Context is the caller's state for the reply, or nil.
	Context any
}

// SendRequest passes message to tracker, and queues request for the reply.
func (c *Client) SendRequest(tracker *Link, request Request, message protocol.RawMessage) {
	c.SendMessage(tracker, request.Peer, message, request.IsUrgent)
	tracker.requests = append(tracker.requests, request)
}

// HasUrgentRequest reports whether any unanswered request has IsUrgent.
func (c *Client) HasUrgentRequest() bool {
	return slices.ContainsFunc(c.Links, func(link *Link) bool {
		return slices.ContainsFunc(link.requests, func(request Request) bool { return request.IsUrgent })
	})
}

// HasRequests reports whether l has an unanswered request.
func (l *Link) HasRequests() bool { return len(l.requests) > 0 }

// IsOldestRequest reports whether the next reply of l belongs to RequestID of peer. A tracker answers in order.
func (l *Link) IsOldestRequest(peer protocol.PeerID, requestID uint32) bool {
	return l.HasRequests() && l.requests[0].Peer == peer && l.requests[0].RequestID == requestID
}

// TakeOldestRequest removes and returns the oldest request, which must exist.
func (l *Link) TakeOldestRequest() (request Request) {
	request, l.requests = l.requests[0], l.requests[1:]
	return request
}
