package client

import (
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// findDeadline returns when the connection must send a frame or end its link, or zero.
func (n *connection) findDeadline(now time.Time) time.Time {
	return findEarliest(n.findFrameDeadline(now), n.findLinkDeadline(), n.findReplacementDeadline(), n.findDialDeadline())
}

// findFrameDeadline returns when some message forces a frame, or zero.
func (n *connection) findFrameDeadline(now time.Time) time.Time {
	link := n.link
	if link == nil || link.writing {
		return time.Time{}
	}
	if link.helloDue || link.pongDue || isDue(link.findProofDeadline(), now) {
		return now
	}
	if isDue(n.findSilenceDeadline(), now) && !n.env.closing {
		return time.Time{} // The backlog waits, and shares one frame once the link delivers again.
	}
	deadline := findEarliest(n.env.findRequestDeadline(), n.host.findMessageDeadline(now), n.env.times.ProbeAt(), link.findProofDeadline())
	if n.host.canWaitForPoll() {
		return n.env.times.DelayToPoll(deadline)
	}
	return deadline
}

// sendDueFrame sends one frame if a deadline forces it. It releases mutex during
// the write, and the timer runs meanwhile, so that a blocked write times out.
func (n *connection) sendDueFrame(now time.Time) {
	if !isDue(n.findFrameDeadline(now), now) {
		return
	}
	link := n.link
	var err error
	var cause FrameCause
	if n.env.config.Observer.Frame != nil {
		cause = n.host.findFrameCause(now)
	}
	if frame := n.buildFrame(now); len(frame) > 0 {
		n.env.stats.FramesSent++
		link.writing, link.sentAt = true, now
		n.env.schedule(now)
		n.env.mutex.Unlock()
		n.env.observeFrame(cause)
		err = link.conn.WriteFrame(frame)
		n.env.mutex.Lock()
		link.writing = false
	}
	if err != nil && n.link == link {
		n.dropLink(err)
	}
}

// sendDueFrames sends frames until none is due. If another goroutine is writing, it
// leaves the rest to the timer.
func (n *connection) sendDueFrames(now time.Time) {
	for sentCount := int64(-1); sentCount != n.env.stats.FramesSent; {
		sentCount = n.env.stats.FramesSent
		n.sendDueFrame(now)
	}
}

// buildFrame returns everything that is due, and everything that would otherwise
// need a frame of its own soon. What exceeds the size limit stays due.
func (n *connection) buildFrame(now time.Time) []byte {
	link := n.link
	frame := make([]byte, 0, 256)
	if link.helloDue {
		link.helloDue, link.helloID = false, n.env.requests.allocateRequestID()
		frame = n.appendHello(frame, link.helloID)
	}
	frame = n.host.appendMessages(frame, now)
	if isDue(n.env.times.ProbeAt(), now) && !isDue(n.env.findRequestDeadline(), now) {
		n.env.requests.startRequest(now, &protocol.GetBalance{}, new(Balance), func(Timing, *Error) {}).once = true
	}
	sizeBeforeRequests := len(frame)
	frame = n.env.requests.appendRequests(frame, now)
	if len(frame) > sizeBeforeRequests {
		n.env.applyEvent(timing.RequestSent{}, now)
		frame = n.appendPollQuery(frame, now)
	}
	if len(frame) == 0 && (link.pongDue || !link.findProofDeadline().IsZero()) {
		frame = protocol.AppendMessage(frame, 0, &protocol.Pong{})
	}
	link.pongDue = false
	return frame
}

func (n *connection) appendHello(frame []byte, requestID uint32) []byte {
	n.env.loginIssuedAt = findIssueTime(n.loginToken, time.Now())
	frame = protocol.AppendMessage(frame, requestID, &protocol.Hello{Version: protocol.Version, LoginToken: n.loginToken})
	// A refusal with request ID 0 would concern the connection, whereas those of these messages are ignored.
	frame = protocol.AppendMessage(frame, n.env.requests.allocateRequestID(), &protocol.AcceptExtensions{PackedReplies: true, SilentReleases: true})
	if n.gateways.directory == nil {
		frame = protocol.AppendMessage(frame, n.env.requests.allocateRequestID(), &protocol.GetDirectory{})
	}
	return frame
}
