package client

import (
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// pollQuery is the last protocol.GetPollTime of a link. It is no request of the queue, since
// nothing waits for its reply, and that reply says nothing about the ledger.
type pollQuery struct {
	id     uint32
	sentAt time.Time
}

// appendPollQuery asks for the gateway's phase if that is due. frame must hold a request.
func (n *connection) appendPollQuery(frame []byte, now time.Time) []byte {
	// A frame before the login may wait for the upgrade, so the time at which it leaves is unknown.
	isAnswered := n.link.loggedIn && n.env.welcome.HasPollTime
	if !isAnswered || !n.env.times.NeedsPollTime(now) || len(frame)+protocol.HeaderSize > protocol.MaxFrameSize {
		return frame
	}
	n.link.pollQuery = pollQuery{id: n.env.requests.allocateRequestID(), sentAt: now}
	return protocol.AppendMessage(frame, n.link.pollQuery.id, &protocol.GetPollTime{})
}

func (n *connection) handlePollTime(message protocol.RawMessage, now time.Time) error {
	var reply protocol.PollTime
	if err := message.Decode(&reply); err != nil {
		return err
	}
	if query := &n.link.pollQuery; message.RequestID() == query.id {
		n.env.applyEvent(timing.PollTimed{BestAt: query.sentAt.Add(reply.Delay()), Interval: reply.Interval()}, now)
	}
	return nil
}

// canWaitForPoll implements connectionHost. A gateway passes on a join and a first open at once, and an exit cannot wait.
func (c *Client) canWaitForPoll() bool {
	return c.hasCommitment && !c.opener.join.isPending && !c.closing
}
