package client

import (
	"errors"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// readFrames handles the frames of link until it is dropped. It releases mutex
// while it reads.
func (n *connection) readFrames(link *link) {
	n.env.dispatch()
	for n.link == link {
		var err error
		frame := link.earlyInput
		if link.earlyInput = nil; frame == nil {
			n.env.mutex.Unlock()
			frame, err = link.conn.ReadFrame()
			n.env.mutex.Lock()
		}
		if n.link != link {
			return
		}
		if err == nil {
			err = n.handleFrame(frame, time.Now())
		}
		if err != nil {
			n.dropLink(err)
		}
		n.env.dispatch()
	}
}

// handleFrame returns an error if the connection must end.
func (n *connection) handleFrame(frame []byte, now time.Time) error {
	n.link.receivedAt = now
	n.env.stats.FramesReceived++
	for len(frame) > 0 {
		message, rest, err := protocol.SplitMessage(frame)
		if err != nil {
			return err
		}
		if err := n.handleMessage(message, now); err != nil {
			return err
		}
		frame = rest
	}
	n.cancelSpeculativeReplacement(now)
	return nil
}

func (n *connection) handleMessage(message protocol.RawMessage, now time.Time) error {
	if request := n.env.requests.findRequest(message.RequestID()); request != nil {
		link, sentAt := n.link, request.attemptAt
		n.recordReplyTime(now.Sub(sentAt), now)
		refusal := n.handleReply(request, message, now)
		link.outage.recordReply(request, sentAt, refusal, now)
		if link.outage.lastRequest == nil {
			n.env.applyEvent(timing.Answered{ReplyTime: now.Sub(sentAt), OpenedAt: link.openedAt}, now)
		}
		return nil
	}
	switch message.Type() {
	case protocol.TypeWelcome:
		return n.handleWelcome(message, now)
	case protocol.TypeSignal:
		var signal Signal
		if err := message.Decode(&signal); err != nil {
			return err
		}
		n.env.stats.SignalsReceived++
		n.host.handleSignal(signal, now)
	case protocol.TypeDirectory:
		directory := new(Directory)
		if err := message.Decode(directory); err != nil {
			return err
		}
		if n.gateways.isConfirmed {
			n.gateways.setDirectory(directory, now)
		}
	case protocol.TypeError:
		return n.handleRefusal(message, now)
	case protocol.TypePollTime:
		return n.handlePollTime(message, now)
	case protocol.TypePing:
		n.link.pongDue = true
	default:
		// This is the reply to a cancelled call, or a type of a later gateway.
	}
	return nil
}

func (n *connection) handleWelcome(message protocol.RawMessage, now time.Time) error {
	var welcome Welcome
	if err := message.Decode(&welcome); err != nil {
		return err
	}
	if err := n.host.handleWelcome(welcome, n.link.loggedIn && n.link.refreshingLogin, now); err != nil {
		return err
	}
	n.lastErr, n.hasLoggedIn = nil, true
	n.failures.recordLogin(n.env)
	n.gateways.isConfirmed = n.gateways.isConfirmed || n.link.address == n.gateways.configuredAddress
	n.link.loggedIn, n.link.refreshingLogin = true, false
	queueCallback(n.env, n.env.config.Handlers.Connected, welcome)
	return nil
}

// handleRefusal handles an Error that answers no pending request.
func (n *connection) handleRefusal(message protocol.RawMessage, now time.Time) error {
	refusal := new(Error)
	if err := message.Decode(refusal); err != nil {
		return err
	}
	switch id := message.RequestID(); {
	case id == n.link.helloID || id == 0 && !n.link.loggedIn:
		if isLoginTokenRefusal(refusal) {
			n.loginToken = ""
		}
		// The client continues to try, so only the first of equal refusals is reported.
		if previous, _ := errors.AsType[*Error](n.lastErr); !refusal.Reason.Retryable() && (previous == nil || previous.Reason != refusal.Reason) {
			n.env.config.Logger.Warn("the gateway refused the login", "error", refusal)
			queueCallback(n.env, n.env.config.Handlers.Refused, refusal)
		}
		return refusal
	case id != 0:
		// The call was cancelled.
	case refusal.Reason == protocol.CodeLoginExpired:
		n.refreshLogin()
	default:
		// A gateway that is about to close the connection states when to return.
		if retryAfter := refusal.RetryAfter(); retryAfter > 0 {
			n.env.applyEvent(timing.ReturnRequested{RetryAfter: retryAfter}, now)
		}
		queueCallback(n.env, n.env.config.Handlers.Refused, refusal)
	}
	return nil
}

func isLoginTokenRefusal(refusal *Error) bool {
	return refusal.Reason == protocol.CodeLoginExpired || refusal.Reason == protocol.CodeUnauthenticated
}
