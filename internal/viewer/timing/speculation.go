package timing

import "time"

// A speculative dial starts beside a connection that fails, or beside a dial whose login is slow. In a
// congested network it only adds packets, so each one is followed by a pause that a timely reply ends.

const (
	// MaxBalancerRetries limits the dials that soon follow one which a balancer has passed to a hung host.
	MaxBalancerRetries = 2
	// timelyReplyTime is the longest reply time that rules out congestion.
	timelyReplyTime = time.Second
	// maxProbeDelay spreads the probes of viewers whose late replies arrive together.
	maxProbeDelay = 3 * time.Second
)

// speculationBackoff spaces the further dials of one silence. They serve a viewer whose host
// has died while the network or the other hosts were overloaded.
var speculationBackoff = Backoff{Initial: 80 * time.Second, Limit: FindRetryLimit(AcceptedDialPackets)}

// SpeculationOutcome classifies the end of a speculative dial.
type SpeculationOutcome uint8

// The values of SpeculationOutcome.
const (
	// SpeculationFailed means that the dial or its login has failed, or that the old connection has answered first.
	SpeculationFailed SpeculationOutcome = iota
	// SpeculationSucceeded means that the new connection works.
	SpeculationSucceeded
	// SpeculationFoundOutage means that the other gateway cannot reach the ledger either.
	SpeculationFoundOutage
)

// SpeculationEnded is the end of a speculative dial. The fields after Outcome describe SpeculationFailed.
type SpeculationEnded struct {
	Outcome SpeculationOutcome
	Failure DialFailure
	// OtherAddressCount leaves out the address of the failing connection.
	OtherAddressCount int
	// IsLoggedIn is false if the dial has run beside another dial.
	IsLoggedIn bool
	// IsFalseAlarm is set if the old connection has answered during the dial.
	IsFalseAlarm bool
	// HasPromptHandshake is set if the network has carried a TLS handshake at once, and neither connection a frame since.
	HasPromptHandshake bool
	// HasReachedSameHost is set if the dial has gone to the host of the failing connection.
	HasReachedSameHost bool
}

func (e SpeculationEnded) apply(s Schedule, now time.Time) Schedule {
	var delay time.Duration
	switch e.Outcome {
	case SpeculationSucceeded:
		delay = s.drawJitter(speculationBackoff.Initial)
	case SpeculationFoundOutage:
		delay = s.drawJitter(speculationBackoff.Limit)
	case SpeculationFailed:
		delay = e.recordFailure(&s, now)
	}
	s.delaySpeculation(delay, now)
	if e.IsFalseAlarm {
		s.planProbe(now)
	}
	return s
}

// recordFailure returns the least time until the next speculative dial.
func (e SpeculationEnded) recordFailure(s *Schedule, now time.Time) time.Duration {
	history := &s.speculativeDials
	delay := history.recordFailure(&s.random, e.Failure, e.OtherAddressCount, now)
	switch {
	case !e.Failure.IsSlow:
		return delay
	case !e.IsLoggedIn:
		// The other dial is still waiting, so the cause is overload rather than one host.
		return s.drawJitter(speculationBackoff.Limit)
	case e.HasPromptHandshake && history.failureCount <= MaxBalancerRetries:
		// A balancer has made that handshake and chosen a hung host, and may choose another.
		return s.drawJitter(firstSlowFailureDelay)
	case e.HasReachedSameHost:
		// There is no other host, and a proxy accepts such a dial in a congestion, which its handshake prolongs.
		return s.drawJitter(speculationBackoff.Limit)
	}
	ceiling := speculationBackoff.FindCeiling(history.failureCount)
	if !e.Failure.IsAccepted {
		// The connection's own host may be dead, so this costs what it would for a viewer without a connection.
		ceiling = min(ceiling, FindRetryLimit(UnacceptedDialPackets))
	}
	return max(delay, s.drawJitter(ceiling))
}

func (s *Schedule) delaySpeculation(delay time.Duration, now time.Time) {
	s.speculativeDials.notBefore = FindLatest(s.speculativeDials.notBefore, now.Add(delay))
}

// Answered is a reply after ReplyTime, on a connection that was opened at OpenedAt and has no outage.
type Answered struct {
	ReplyTime time.Duration
	OpenedAt  time.Time
}

func (e Answered) apply(s Schedule, now time.Time) Schedule {
	stableAt := e.OpenedAt.Add(StableConnectionAge)
	switch {
	case e.ReplyTime >= FailoverDelay:
		// The host is alive, so the next silence is probably congestion too.
		s.delaySpeculation(s.drawJitter(speculationBackoff.Limit), now)
		s.planProbe(now)
	case e.ReplyTime >= timelyReplyTime:
	case !now.Before(stableAt):
		return LinkProved{}.apply(s, now)
	default:
		s.speculativeDials.hasProbed = false
		if s.speculativeDials.notBefore.After(stableAt) {
			s.speculativeDials.notBefore = stableAt
		}
	}
	return s
}

// planProbe follows a false alarm. An idle viewer would get no further reply that could end the pause
// of its speculative dials, so it sends one small request. A lasting congestion gets no second one.
func (s *Schedule) planProbe(now time.Time) {
	if !s.speculativeDials.hasProbed {
		s.speculativeDials.hasProbed, s.probeAt = true, now.Add(s.drawJitter(maxProbeDelay))
	}
}

// RequestSent is a frame with a request, whose reply shows whether a congestion has ended.
type RequestSent struct{}

func (RequestSent) apply(s Schedule, _ time.Time) Schedule {
	s.probeAt = time.Time{}
	return s
}

// ProbeAt returns when the viewer must send any request, or zero.
func (s *Schedule) ProbeAt() time.Time { return s.probeAt }

// FindSpeculationTime returns when a speculative dial starts, if the connection counts as failing from failoverAt.
func (s *Schedule) FindSpeculationTime(failoverAt time.Time) time.Time {
	if failoverAt.IsZero() {
		return time.Time{}
	}
	return FindLatest(failoverAt, s.speculativeDials.notBefore)
}
