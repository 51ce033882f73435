package client

import "time"

// EndPairs ends every pair as Close does, but keeps the connection and the wallet for
// the next title. It does not wait; Flush waits for the final redemptions.
func (c *Client) EndPairs() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closing {
		return
	}
	now := time.Now()
	c.closePairs(now, false)
	c.closing = false
	c.earner.renewHandle(now)
	c.schedule(now)
}

// FindDepartureTime returns the time, at most 55 s from now, at which Close needs no frame beyond the periodic
// one. A viewer that has stopped watching may upload until then, which spreads the exits of an audience.
func (c *Client) FindDepartureTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.times.FindDepartureTime(c.redeemer.findDeadline(), c.connection.isLoggedIn(), time.Now())
}

// RenewLogin calls Config.Login again, and logs in with the new token on the same connection.
func (c *Client) RenewLogin() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connection.loginToken = ""; c.connection.isLoggedIn() {
		c.connection.refreshLogin()
	}
}

// RejoinSwarm repeats a refused announcement at once, with a request for its ticket.
func (c *Client) RejoinSwarm() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.swarm.published = timedAnnounce{}
	c.swarm.announceAgain(now)
	c.schedule(now)
}
