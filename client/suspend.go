package client

import "time"

// Suspend settles everything without waiting for a reply or a timer, for a process
// that may be ended or frozen as soon as the call returns, such as a page in its
// pagehide event. It ends every pair irrevocably, writes the final redemptions to the
// connection, and starts to save the wallet, from which a later process repeats them.
// The client refuses new pairs until Resume.
func (c *Client) Suspend() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped() {
		return
	}
	now := time.Now()
	// A Close in progress is hurried, and Resume does not undo it.
	c.suspended = c.suspended || !c.closing
	c.closePairs(now, true)
	c.opener.releaseUnansweredOpen(now)
	c.redeemer.cancelRequests()
	// No repeat could follow a refusal, so one invalid redemption must not keep the others from the ledger.
	c.redeemer.avoidShortRedeem(now)
	c.connection.sendDueFrames(now)
	c.wallet.saveSoon(now)
	c.schedule(now)
}

// Resume allows new pairs after Suspend.
func (c *Client) Resume() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.suspended {
		c.suspended, c.closing = false, false
		now := time.Now()
		c.earner.renewHandle(now)
		c.schedule(now)
	}
}

// closePairs refuses new pairs, ends the current ones and makes all redemptions due.
// With abandoned, the payees may not have received the last commitments and tokens.
func (c *Client) closePairs(now time.Time, abandoned bool) {
	c.closing, c.swarm.heldReply = true, nil
	c.opener.closePayers(now, abandoned)
	c.earner.closePayees(now)
	c.retireHandles(now)
	c.redeemer.flush(now)
	c.flushLastReport(now)
}
