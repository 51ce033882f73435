package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// A dead or hung gateway looks like a congested network, and one that is cut off from the
// brokers looks like an outage of the ledger. A new connection helps only in the first case of
// each pair. So the client keeps a failing link, makes one speculative dial, and moves only
// if the new link works. journal/decisions/overload.md has the measurements.
const (
	// loginFailoverDelay is the time for which a dial and its login have had no reply when that dial starts.
	loginFailoverDelay = 2 * time.Second
	// replacementTimeout limits a speculative dial with its login.
	replacementTimeout = 8 * time.Second
	// lastRetryTimeout is the time that a link with an outage has once its replacement works.
	lastRetryTimeout = 500 * time.Millisecond
)

var errLedgerOutage = errors.New("the gateway cannot reach the ledger either")

// replacer is the state of the speculative dials.
type replacer struct {
	// cancel is nil unless a dial is in progress.
	cancel context.CancelFunc
	// link is nil, except from the success of that dial until maintainLink installs it.
	link *link
}

// outage is a series of replies with CodeUnavailable or CodeUnknown on one link.
type outage struct {
	startedAt, lastFailedAt time.Time
	// lastRequest is nil if there is no outage.
	lastRequest *request
}

func isUnavailable(refusal *Error) bool {
	return refusal != nil && (refusal.Reason == protocol.CodeUnavailable || refusal.Reason == CodeUnknown)
}

// recordReply notes the outcome of an attempt at pending that left at sentAt.
func (o *outage) recordReply(pending *request, sentAt time.Time, refusal *Error, now time.Time) {
	getType := func(r *request) protocol.Type { return protocol.RawMessage(r.encoded).Type() }
	switch {
	case isUnavailable(refusal):
		if o.lastRequest == nil {
			o.startedAt = sentAt
		}
		o.lastRequest, o.lastFailedAt = pending, now
	case o.lastRequest == nil:
	case getType(pending) >= protocol.TypeStartSession || getType(pending) == getType(o.lastRequest):
		// A gateway answers some of the other types without a broker.
		*o = outage{}
	}
}

func (n *connection) describeLink() timing.LinkStatus {
	outage := &n.link.outage
	return timing.LinkStatus{
		ReceivedAt: n.link.receivedAt, OldestSentAt: n.env.requests.findOldestAttempt(),
		OutageStartedAt: outage.startedAt, OutageConfirmedAt: outage.lastFailedAt,
		IsRetrying: slices.Contains(n.env.requests.requests, outage.lastRequest),
	}
}

// findSilenceDeadline returns when a request has waited too long for any frame, or zero.
func (n *connection) findSilenceDeadline() time.Time {
	status := n.describeLink()
	return status.FindSilenceTime()
}

// findFailoverDeadline returns when the link, or the dial in progress, counts as failing, or zero.
func (n *connection) findFailoverDeadline() time.Time {
	if !n.isLoggedIn() {
		return n.loginFailoverAt
	}
	status := n.describeLink()
	return status.FindFailoverTime(n.env.findUrgency())
}

// findReplacementDeadline returns when the next speculative dial starts, or zero.
func (n *connection) findReplacementDeadline() time.Time {
	if n.replacer.cancel != nil || n.replacer.link != nil {
		return time.Time{}
	}
	return n.env.times.FindSpeculationTime(n.findFailoverDeadline())
}

// cancelSpeculativeReplacement ends a speculative dial if the link works again.
func (n *connection) cancelSpeculativeReplacement(now time.Time) {
	if n.replacer.cancel != nil && n.isLoggedIn() && !isDue(n.findFailoverDeadline(), now) {
		n.replacer.cancel()
	}
}

func (n *connection) startDueReplacement(now time.Time) {
	if !isDue(n.findReplacementDeadline(), now) {
		return
	}
	ctx, cancel := context.WithTimeout(n.env.lifetime, replacementTimeout)
	n.replacer.cancel = cancel
	checksLedger := n.isLoggedIn() && n.link.outage.lastRequest != nil
	go func() {
		defer cancel()
		n.env.mutex.Lock()
		defer n.env.mutex.Unlock()
		ended := n.replaceLink(ctx, checksLedger)
		n.replacer.cancel = nil
		n.env.applyEvent(ended, time.Now())
		n.env.dispatch()
	}()
}

// replaceLink makes one speculative dial.
func (n *connection) replaceLink(ctx context.Context, checksLedger bool) timing.SpeculationEnded {
	attempt := &dialAttempt{tcpTimeout: timing.SingleSYNTimeout}
	if n.link != nil {
		attempt.linkHost = n.link.host
	} else if n.pendingDial != nil {
		attempt.linkHost, _ = n.pendingDial.handshakeHost.Load().(string)
	}
	opened, err := n.openVerifiedLink(ctx, attempt, checksLedger)
	if err == nil && checksLedger {
		// The ledger may just have recovered, so the old link has another attempt.
		n.env.requests.advanceRetries(time.Now())
		n.env.schedule(time.Now())
		n.sleep(lastRetryTimeout, func() bool { return n.link == nil })
	}
	switch {
	case err == nil && ctx.Err() == nil:
		n.replacer.link = opened
		n.env.requests.advanceRetries(time.Now())
		n.dropLink(fmt.Errorf("client: the gateway does not serve, and %s does", opened.address))
		if n.cancelDial != nil {
			n.cancelDial()
		}
		return timing.SpeculationEnded{Outcome: timing.SpeculationSucceeded}
	case err == nil:
		_ = opened.conn.Close()
		return timing.SpeculationEnded{Outcome: timing.SpeculationSucceeded}
	case errors.Is(err, errLedgerOutage):
		if n.link != nil {
			n.link.outage.lastFailedAt = time.Time{} // The next dial needs new evidence.
		}
		return timing.SpeculationEnded{Outcome: timing.SpeculationFoundOutage}
	}
	if refusal, ok := errors.AsType[*Error](err); ok && isLoginTokenRefusal(refusal) {
		n.loginToken = ""
	}
	failure := attempt.describeFailure(err, time.Now())
	if ctx.Err() != nil {
		failure.IsSlow, failure.IsTimeout = true, true
	}
	return timing.SpeculationEnded{
		Failure: failure.DialFailure, OtherAddressCount: n.gateways.countAddresses() - 1, IsLoggedIn: n.isLoggedIn(),
		HasPromptHandshake: attempt.hasPromptHandshake && n.isLoggedIn() && n.link.receivedAt.Before(attempt.startedAt),
		IsFalseAlarm:       n.isLoggedIn() && !isDue(n.findFailoverDeadline(), time.Now()),
		HasReachedSameHost: attempt.host != "" && attempt.host == attempt.linkHost,
	}
}

// openVerifiedLink returns a link whose gateway has accepted the login and, with checksLedger,
// has read the balance. It releases mutex meanwhile.
func (n *connection) openVerifiedLink(ctx context.Context, attempt *dialAttempt, checksLedger bool) (*link, error) {
	// Before its first login, a client knows no other gateway than the one that is failing.
	fetchesDirectory := fetchesDirectoryForReplacement && !n.gateways.isConfirmed && n.gateways.directory == nil
	if err := n.prepareAttempt(ctx, attempt, fetchesDirectory); err != nil {
		return nil, err
	}
	helloID := n.env.requests.allocateRequestID()
	frame, lastID := n.appendHello(nil, helloID), helloID
	if checksLedger {
		lastID = n.env.requests.allocateRequestID()
		frame = protocol.AppendMessage(frame, lastID, &protocol.GetBalance{})
	}
	cause := n.env.findLoginCause()
	return n.openLink(ctx, attempt, func(opened *link) error {
		opened.helloID = helloID
		n.env.observeFrame(cause)
		if err := opened.conn.WriteFrame(frame); err != nil {
			return err
		}
		return opened.readUntilReply(lastID)
	})
}

// readUntilReply keeps the input of l in earlyInput until the reply with requestID, and returns
// an error if that or the reply to the Hello is a refusal. It needs no lock.
func (l *link) readUntilReply(requestID uint32) error {
	for len(l.earlyInput) < protocol.MaxFrameSize {
		frame, err := l.conn.ReadFrame()
		if err != nil {
			return err
		}
		for l.earlyInput = append(l.earlyInput, frame...); len(frame) > 0; {
			message, rest, refusal := protocol.SplitMessage(frame)
			if refusal != nil {
				return refusal
			}
			isRefusal := message.Type() == protocol.TypeError
			switch id := message.RequestID(); {
			case isRefusal && (id == l.helloID || id == 0):
				return message.Decode(new(Welcome))
			case isRefusal && id == requestID:
				return errLedgerOutage
			case id == requestID:
				return nil
			}
			frame = rest
		}
	}
	return fmt.Errorf("%d bytes have arrived without the reply to request %d", len(l.earlyInput), requestID)
}

// installReplacement waits for a speculative dial in progress, and returns its link or nil.
func (n *connection) installReplacement() *link {
	_ = n.env.waitUntil(n.env.lifetime, func() bool { return n.replacer.cancel == nil }) // A stop cancels the dial.
	link := n.replacer.link
	if n.replacer.link = nil; link != nil {
		_ = n.startLink(link) // A failure has dropped the link, which readFrames notices.
	}
	return link
}
