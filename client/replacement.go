package client

import (
	"context"
	"fmt"
	"time"
)

// A gateway whose host has lost power sends no reset, and so looks like a congested network,
// in which a new connection would only add load. The client tells them apart with one short
// attempt at another connection, which a congested network does not complete.
// journal/gateway-failover.md has the measurements.
const (
	// suspicionDelay is the silence after a request that starts the attempt. A gateway
	// answers within 2 s.
	suspicionDelay = 3 * time.Second
	// maxHostSilence is the time without a TCP acknowledgement that starts it too.
	maxHostSilence = 13 * time.Second
	// promptHandshakeTimeout ends a TCP handshake before its first retransmission. A gateway
	// that takes over many viewers is slow to do the rest, so only a Dialer that does not
	// show that handshake has this limit on the whole attempt.
	promptHandshakeTimeout = 900 * time.Millisecond
)

// hostMonitor is a Conn that can tell an idle gateway from a lost one.
type hostMonitor interface {
	// readHostSilence returns the time since the host's last acknowledgement, or 0 if that is unknown.
	readHostSilence() time.Duration
}

func findLatest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// findSuspicionDeadline returns when the link counts as silent, or zero.
func (n *connection) findSuspicionDeadline() (deadline time.Time) {
	if _, hasMonitor := n.link.conn.(hostMonitor); hasMonitor {
		deadline = findLatest(n.link.acknowledgedAt, n.link.receivedAt).Add(maxHostSilence)
	}
	if sentAt := n.env.requests.findOldestAttempt(); !sentAt.IsZero() {
		deadline = findEarliest(deadline, findLatest(sentAt, n.link.receivedAt).Add(suspicionDelay))
	}
	return deadline
}

func (n *connection) isLinkSilent(now time.Time) bool {
	if monitor, hasMonitor := n.link.conn.(hostMonitor); hasMonitor {
		n.link.acknowledgedAt = now.Add(-monitor.readHostSilence())
	}
	return isDue(n.findSuspicionDeadline(), now)
}

// findReplacementDeadline returns when the client may try to replace its link, or zero.
func (n *connection) findReplacementDeadline() time.Time {
	if !n.isLoggedIn() || n.dialPacer.hasTriedReplacement || n.loginToken == "" {
		return time.Time{}
	}
	return n.findSuspicionDeadline()
}

// startDueReplacement dials in the background, and ends the link if that succeeds while the
// link is still silent.
func (n *connection) startDueReplacement(now time.Time) {
	if !isDue(n.findReplacementDeadline(), now) || !n.isLinkSilent(now) {
		return
	}
	silent := n.link
	n.dialPacer.hasTriedReplacement = true
	round := dialRound{config: &n.env.config, seed: n.gatewaySeed, avoidedAddress: silent.address}
	helloID := n.env.requests.allocateRequestID()
	hello := n.appendHello(nil, helloID)
	// In a browser, only the first frame makes the connection.
	round.startLink = func(link *link) error {
		link.helloID = helloID
		return link.conn.WriteFrame(hello)
	}
	go func() {
		ctx, cancel := context.WithTimeout(n.env.lifetime, connectTimeout)
		defer cancel()
		timer := time.AfterFunc(promptHandshakeTimeout, cancel)
		defer timer.Stop()
		round.onAccepted = func() { timer.Stop() }
		err := round.openLink(ctx, silent.directory, round.selectAddresses(silent.directory))
		n.env.mutex.Lock()
		defer n.env.mutex.Unlock()
		if err == nil && n.link == silent && n.isLinkSilent(time.Now()) {
			n.replacement = round.link
			n.dropLink(fmt.Errorf("client: gateway %s is silent, and %s is not", silent.address, round.link.address))
		} else if round.link != nil {
			_ = round.link.conn.Close()
		}
	}()
}

// startReplacement installs and returns the link that startDueReplacement has opened, or nil.
func (n *connection) startReplacement() *link {
	link := n.replacement
	if n.replacement = nil; link == nil || n.startLinkLocked(link, n.loginToken) != nil {
		return nil
	}
	n.env.dispatch()
	return link
}
