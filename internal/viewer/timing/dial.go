package timing

import "time"

// StableConnectionAge is the age from which a connection has proved that the failures before it are over.
const StableConnectionAge = 10 * time.Second

// DialFailed is the failure of a dial to one of AddressCount addresses, or of the login that follows it.
type DialFailed struct {
	DialFailure
	AddressCount int
}

func (e DialFailed) apply(s Schedule, now time.Time) Schedule {
	delay := s.dials.recordFailure(&s.random, e.DialFailure, e.AddressCount, now)
	s.dials.notBefore = FindLatest(s.dials.notBefore, now.Add(delay))
	if delay > 0 {
		// No other address is left to try at once, so the whole audience may be failing.
		s.reconnectAt = now.Add(drawDelay(&s.random, 0, Period))
	}
	return s
}

// LinkLost is the end of a logged-in connection.
type LinkLost struct {
	// RetryAfter and IsUnavailable are those of DialFailure.
	RetryAfter    time.Duration
	IsUnavailable bool
	// HasUnansweredFrame is set if a request was in flight.
	HasUnansweredFrame bool
}

// All viewers of a gateway lose it at the same moment, and a reconnection costs as many packets as
// 100 s of watching. The delay is uniform. The next periodic frame would be a worse time, because
// each forced frame restarts the period, so that these frames cluster. A viewer that learns of the
// loss through a frame of its own needs no delay, since that frame had a random time already.
func (e LinkLost) apply(s Schedule, now time.Time) Schedule {
	failure := DialFailure{RetryAfter: e.RetryAfter, IsUnavailable: e.IsUnavailable, IsAccepted: true, WasLoggedIn: true}
	s = DialFailed{DialFailure: failure}.apply(s, now)
	if e.HasUnansweredFrame {
		s.reconnectAt = now
	}
	return s
}

// LinkProved is evidence that a connection older than StableConnectionAge has worked. It resets both back-offs.
type LinkProved struct{}

func (LinkProved) apply(s Schedule, _ time.Time) Schedule {
	s.dials, s.speculativeDials = dialHistory{notBefore: s.dials.notBefore}, dialHistory{}
	return s
}

// ReturnRequested is a gateway's notice that it will close the connection, and expects no dial for RetryAfter.
type ReturnRequested struct{ RetryAfter time.Duration }

func (e ReturnRequested) apply(s Schedule, now time.Time) Schedule {
	s.dials.notBefore = now.Add(DrawJitteredDelay(&s.random, reconnectBackoff.Initial, e.RetryAfter))
	return s
}

// Disconnected is the application's choice to have no connection for Duration. The dial then follows at once.
type Disconnected struct{ Duration time.Duration }

func (e Disconnected) apply(s Schedule, now time.Time) Schedule {
	s.disconnectedUntil = now.Add(e.Duration)
	s.dials.notBefore, s.reconnectAt = s.disconnectedUntil, s.disconnectedUntil
	return s
}

// NetworkChanged is the move of the device to another network. It concerns one viewer, so the dial is not spread.
type NetworkChanged struct{}

func (NetworkChanged) apply(s Schedule, _ time.Time) Schedule {
	s.dials, s.speculativeDials = dialHistory{notBefore: s.disconnectedUntil}, dialHistory{}
	s.reconnectAt = s.disconnectedUntil
	return s
}

// Closing is the start of an exit with tokens to redeem.
type Closing struct{ IsConnected bool }

// A back-off of minutes would outlast the exit, and the next process would dial for these tokens anyway.
// So the back-off restarts, which also applies to a connection whose host may be dead.
func (e Closing) apply(s Schedule, now time.Time) Schedule {
	history := &s.dials
	if e.IsConnected {
		history = &s.speculativeDials
	}
	dialAt := FindLatest(s.disconnectedUntil, now.Add(s.drawJitter(ClosingDialDelay)))
	if history.notBefore.Before(dialAt) {
		dialAt = history.notBefore
	}
	*history = dialHistory{notBefore: dialAt}
	s.retries = s.retries.restartBackoff()
	return s
}

// ClosingDialDelay is the longest back-off that remains after Closing.
const ClosingDialDelay = 8 * time.Second

// FindDialTime returns when a viewer without a connection dials.
func (s *Schedule) FindDialTime(urgency Urgency) time.Time {
	if urgency == Awaited {
		return s.dials.notBefore
	}
	return FindLatest(s.dials.notBefore, s.reconnectAt)
}

// DialPlan says how much the next dial of a viewer without a connection may cost.
type DialPlan struct {
	// TCPTimeout limits the TCP handshake, and Timeout the dial with its login.
	TCPTimeout, Timeout time.Duration
	// AllowsSpeculation lets a speculative dial start beside this one, if the login is slow.
	AllowsSpeculation bool
	// AllowsFallback lets this dial, or a speculative one, send a SYN to a second host.
	AllowsFallback bool
	// SuspectsDirectory is set if the failures may come from an outdated list of gateways.
	SuspectsDirectory bool
}

// PlanDial returns the plan of a dial to one of addressCount addresses.
func (s *Schedule) PlanDial(addressCount int) DialPlan {
	dials := &s.dials
	// A silent or overloaded address usually serves the directory too, and a fetch would take a handshake from a
	// viewer. So only every fifth dial has one once a failure has been slow, unless the last has waited for minutes.
	isFetchAffordable := !dials.hasSlowFailure() || dials.hasAdmissionTimedOut || dials.failureCount%5 == 0
	return DialPlan{
		TCPTimeout: dials.findTCPTimeout(), Timeout: dials.findDialTimeout(addressCount),
		AllowsSpeculation: dials.allowsFallback(),
		AllowsFallback:    dials.allowsFallback() && s.speculativeDials.allowsFallback(),
		SuspectsDirectory: dials.failureCount > 0 && isFetchAffordable,
	}
}
