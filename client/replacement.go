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
	// replacementTimeout limits the attempt, which takes three round trips.
	replacementTimeout = 1500 * time.Millisecond
)

// findSuspicionDeadline returns when the client tries to replace its link, or zero.
func (n *connection) findSuspicionDeadline() time.Time {
	sentAt := n.env.requests.findOldestAttempt()
	if sentAt.IsZero() || !n.isLoggedIn() || n.dialPacer.hasTriedReplacement || n.loginToken == "" {
		return time.Time{}
	}
	if n.link.receivedAt.After(sentAt) {
		return n.link.receivedAt.Add(suspicionDelay)
	}
	return sentAt.Add(suspicionDelay)
}

// startDueReplacement dials in the background, and ends the link if that succeeds while the
// link is still silent.
func (n *connection) startDueReplacement(now time.Time) {
	if !isDue(n.findSuspicionDeadline(), now) {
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
		ctx, cancel := context.WithTimeout(n.env.lifetime, replacementTimeout)
		defer cancel()
		err := round.openLink(ctx, silent.directory, round.selectAddresses(silent.directory))
		n.env.mutex.Lock()
		defer n.env.mutex.Unlock()
		if err == nil && n.link == silent && !silent.receivedAt.After(now) {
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
