package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// readFrames handles the frames of link until it is dropped. It releases mutex
// while it reads.
func (c *Client) readFrames(link *link) {
	for c.link == link {
		c.mutex.Unlock()
		frame, err := link.conn.ReadFrame()
		c.mutex.Lock()
		if c.link != link {
			return
		}
		if err == nil {
			err = c.handleFrame(frame, time.Now())
		}
		if err != nil {
			c.dropLink(err)
		}
		c.dispatch()
	}
}

// handleFrame returns an error if the connection must end.
func (c *Client) handleFrame(frame []byte, now time.Time) error {
	c.link.receivedAt = now
	c.stats.FramesReceived++
	for len(frame) > 0 {
		message, rest, err := protocol.SplitMessage(frame)
		if err != nil {
			return err
		}
		if err := c.handleMessage(message, now); err != nil {
			return err
		}
		frame = rest
	}
	return nil
}

func (c *Client) handleMessage(message protocol.RawMessage, now time.Time) error {
	if request := c.findRequest(message.RequestID()); request != nil {
		refusal := c.handleReply(request, message, now)
		if protocol.RawMessage(request.encoded).Type() < protocol.TypeStartSession {
			return nil
		}
		return c.checkLedgerReply(refusal, now)
	}
	switch message.Type() {
	case protocol.TypeWelcome:
		return c.handleWelcome(message, now)
	case protocol.TypeSignal:
		return c.handleSignal(message, now)
	case protocol.TypeError:
		return c.handleRefusal(message, now)
	case protocol.TypePing:
		c.link.pongDue = true
	default:
		// This is the reply to a cancelled call, or a type of a later gateway.
	}
	return nil
}

func (c *Client) handleWelcome(message protocol.RawMessage, now time.Time) error {
	var welcome Welcome
	if err := message.Decode(&welcome); err != nil {
		return err
	}
	if account := c.welcome.Account; account != (payword.AccountID{}) && account != welcome.Account {
		// The ledger would refuse the tokens permanently, and the client drop them.
		err := fmt.Errorf("%w: wallet of %v, login of %v", ErrWalletAccount, account, welcome.Account)
		c.stop(err)
		return err
	}
	if c.link.loggedIn && welcome.PeersEnabled && (!c.welcome.PeersEnabled || c.link.refreshingLogin) {
		// The tracker may have refused the last announcement.
		c.announceAgain(now.Add(rand.N(announceDelay)))
	}
	c.welcome, c.connectionErr = welcome, nil
	c.link.loggedIn, c.link.refreshingLogin = true, false
	queueCallback(c, c.config.Handlers.Connected, welcome)
	return nil
}

// handleRefusal handles an Error that answers no pending request.
func (c *Client) handleRefusal(message protocol.RawMessage, now time.Time) error {
	refusal := new(Error)
	if err := message.Decode(refusal); err != nil {
		return err
	}
	switch id := message.RequestID(); {
	case id == c.link.helloID || id == 0 && !c.link.loggedIn:
		if refusal.Reason == protocol.CodeLoginExpired || refusal.Reason == protocol.CodeUnauthenticated {
			c.loginToken = ""
		} else {
			c.avoidedAddress = c.link.address
		}
		// The client continues to try, so only the first of equal refusals is reported.
		if previous, _ := errors.AsType[*Error](c.connectionErr); !refusal.Reason.Retryable() && (previous == nil || previous.Reason != refusal.Reason) {
			c.config.Logger.Warn("the gateway refused the login", "error", refusal)
			queueCallback(c, c.config.Handlers.Refused, refusal)
		}
		return refusal
	case id != 0:
		// The call was cancelled.
	case refusal.Reason == protocol.CodeLoginExpired:
		c.refreshLogin()
	default:
		// A gateway that is about to close the connection states when to return.
		if retryAfter := refusal.RetryAfter(); retryAfter > 0 {
			c.connectNotBefore = now.Add(reconnectBackoff.drawDelay(1, retryAfter))
		}
		queueCallback(c, c.config.Handlers.Refused, refusal)
	}
	return nil
}
