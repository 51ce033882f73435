package pacing

import "time"

const (
	// MaxWindowDivisor is the most parts into which a batch window is divided.
	MaxWindowDivisor = 4
	// processesPerWindow is the number of gateway processes beside whose cost one more round in
	// each batch window is small: it takes the brokers about 0.2 cores.
	processesPerWindow = 24
)

// FindWindowDivisor returns the number of parts into which a cluster with processCount gateway
// processes divides its batch window. Shorter windows serve joiners sooner, tolerate clocks
// that disagree, and spread the packets of the SlowLane. See
// journal/decisions/two-lanes.md.
func FindWindowDivisor(processCount int) int {
	divisor := MaxWindowDivisor
	for divisor > 1 && divisor*processesPerWindow > processCount {
		divisor /= 2
	}
	return divisor
}

// Windows describes when a router sends.
type Windows struct {
	BatchWindow time.Duration
	// Divisor is a result of FindWindowDivisor, or 0 for 1.
	Divisor int
	// Phase is the number of windows by which the periods of the SlowLane are shifted. The processes
	// of a host use different ones, so that joiners never wait behind the requests of all. It is
	// ignored unless Divisor exceeds 1, since in a small cluster one full round costs less than two.
	Phase int
}

// GetLength returns the length of one window.
func (w Windows) GetLength() time.Duration { return w.BatchWindow / time.Duration(max(w.Divisor, 1)) }

// findWriteLead returns how long before the end of a window a gateway reads its viewers.
// It fits a search, whose result the same window's requests can then use.
func (w Windows) findWriteLead() time.Duration {
	return min(w.BatchWindow/8, w.GetLength()/5, maxWriteLead)
}

// findNextPeriodEnd returns the first end of a period of the SlowLane after the end of a window
// that is nearest to now.
func (w Windows) findNextPeriodEnd(now time.Time) time.Time {
	if w.Divisor <= 1 {
		w.Phase = 0
	}
	start := now.Add(w.GetLength() / 2)
	return start.Add(FindAlignedDelay(start.Add(time.Duration(w.Phase)*w.GetLength()), w.GetSlowPeriod()))
}
