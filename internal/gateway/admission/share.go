// Package admission admits the share of new connections that the network and the CPU can serve,
// and drops the SYNs of the rest, which costs one packet and no system call. See
// docs/overload.md and journal/decisions/overload.md.
package admission

import (
	"math"
	"time"
)

const (
	minAdmittedShare = 1.0 / 256
	// Only saturation and its recovery lower the admitted rate below one connection a second for
	// viewersPerGuaranteedJoin viewers, or minGuaranteedJoinRate. That is several times the
	// normal rate, so late probes whose cause is elsewhere do not keep viewers out.
	viewersPerGuaranteedJoin = 500
	minGuaranteedJoinRate    = 4
	// From a queue of 200 ms, TCP repeats the segments of every quiet connection, and no admission
	// control can then keep the queue from filling. So a surge of joiners is throttled from
	// maxQueueDelay, and the share grows again below half of it.
	maxQueueDelay = 50 * time.Millisecond
	// Twice that delay suspends the guaranteed rate, but only for maxUrgentPeriodCount periods,
	// after which the joiners cannot be its cause.
	maxUrgentPeriodCount = 10
	// A surge lasts for surgePeriodCount periods after a queue has last throttled it, since the
	// network stays nearly full while the joiners that have waited return.
	surgePeriodCount = 120
)

// PathState is the verdict on a sample of probes.
type PathState uint8

const (
	// PathUnknown means that the sample is not complete.
	PathUnknown PathState = iota
	PathClear
	PathLoaded
	PathCongested
	// PathQueued means that a queue has formed again, soon after saturation.
	PathQueued
	// PathSaturated means that nearly every probe is late.
	PathSaturated
)

// Sample describes one second.
type Sample struct {
	Path        PathState
	ViewerCount int
	// QueueDelay is the delay that all viewers have in excess of the usual one, or 0.
	QueueDelay time.Duration
	// AdmittedCount connections were let in, HandshakeCount began their handshake, and
	// WaitingCount still wait for theirs.
	AdmittedCount, HandshakeCount, WaitingCount int
}

// Controller computes the admitted share. Its zero value admits everything.
type Controller struct {
	DroppedShare float64
	// IsSurging is true if the last period has admitted more than the guaranteed rate, or remainingSurgeCount is positive.
	IsSurging bool
	// lastPath is the last verdict other than PathUnknown.
	lastPath PathState
	// queuedCount is the number of consecutive periods that a queue has throttled.
	queuedCount, remainingSurgeCount int
}

func findGuaranteedRate(sample Sample) int {
	return max(sample.ViewerCount/viewersPerGuaranteedJoin, minGuaranteedJoinRate)
}

// findQueueFactor returns the change of the share that keeps a queue short.
func (c *Controller) findQueueFactor(sample Sample) float64 {
	floor := float64(findGuaranteedRate(sample)/2) / float64(sample.AdmittedCount+1)
	if sample.QueueDelay < maxQueueDelay || c.DroppedShare == 0 && !c.IsSurging {
		c.queuedCount = 0
		if sample.QueueDelay < maxQueueDelay/2 || c.DroppedShare == 0 {
			return math.Inf(1)
		}
		return max(1, floor)
	}
	c.remainingSurgeCount = surgePeriodCount
	if c.queuedCount++; sample.QueueDelay >= 2*maxQueueDelay && c.queuedCount <= maxUrgentPeriodCount {
		return 0.25
	}
	return max(0.6, floor)
}

// findPathFactor returns the change of the share that the path to the viewers allows.
func (c *Controller) findPathFactor(sample Sample) float64 {
	guaranteedRate := findGuaranteedRate(sample)
	factor := 1.0
	switch {
	case sample.Path == PathClear:
		factor = 1.25
	case sample.Path == PathQueued:
		// Connected viewers are catching up too, so the network has less capacity for joiners.
		factor, guaranteedRate = 0.7, guaranteedRate/2
	case sample.Path >= PathCongested && (c.lastPath >= PathCongested || c.DroppedShare > 0):
		// A single sample may be congested by chance, and so cannot start the throttling.
		factor = 0.5
	}
	if sample.Path != PathUnknown {
		c.lastPath = sample.Path
	}
	if c.lastPath == PathSaturated {
		// Few of the SYNs that pass then become connections, so AdmittedCount understates their cost.
		// Samples are half as frequent, so each counts twice.
		return factor * factor
	}
	return max(factor, min(float64(guaranteedRate)/float64(sample.AdmittedCount+1), 2))
}

// findCPUFactor returns the change of the share that leaves one period of handshakes waiting.
// The CPU then never idles, and no connection waits until it is evicted.
func findCPUFactor(sample Sample) float64 {
	if sample.WaitingCount == 0 {
		return math.Inf(1)
	}
	targetCount := float64(sample.HandshakeCount) + float64(sample.HandshakeCount-sample.WaitingCount)/4
	// The square root prevents oscillation, since the kernel's backlog delays the effect of a change.
	return math.Sqrt(max(targetCount/float64(sample.AdmittedCount+1), 0.4))
}

// Update returns the share for the next period.
func (c *Controller) Update(sample Sample) float64 {
	c.remainingSurgeCount = max(c.remainingSurgeCount-1, 0)
	c.IsSurging = sample.AdmittedCount > findGuaranteedRate(sample) || c.remainingSurgeCount > 0
	factor := min(c.findPathFactor(sample), c.findQueueFactor(sample))
	if c.DroppedShare > 0 || sample.WaitingCount > sample.HandshakeCount {
		factor = min(factor, findCPUFactor(sample))
	}
	share := min(max((1-c.DroppedShare)*factor, minAdmittedShare), 1)
	c.DroppedShare = 1 - share
	return share
}
