// Package admission limits new connections to the rate that the network and the CPU can serve. A few seconds
// of them wait for their turn. The SYNs of the rest are dropped, which costs one packet and no system call.
// See docs/overload.md and journal/decisions/admission-by-rate.md.
package admission

import (
	"math"
	"time"
)

const (
	// Late probes can have a cause that is not the new connections, and must not keep viewers out. So only
	// saturation and a long queue lower the limit below one connection a second for viewersPerGuaranteedJoin
	// viewers, or minGuaranteedJoinRate. That is several times the normal rate.
	viewersPerGuaranteedJoin = 500
	minGuaranteedJoinRate    = 4
	minRateLimit             = 0.5

	// From a queue of 200 ms, TCP repeats the segments of every quiet connection, and no admission control can then
	// keep the queue from filling. So a surge is throttled from maxQueueDelay, and the limit rises again below half of it.
	maxQueueDelay = 100 * time.Millisecond
	// Twice that delay suspends the guaranteed rate. After maxUrgentPeriodCount periods, the joiners cannot be its cause.
	maxUrgentPeriodCount = 10
	// The network stays nearly full while the viewers return whom a limit has kept out. So the queue is measured
	// for surgePeriodCount periods after it has last lowered the limit.
	surgePeriodCount = 120
	// The limit ends once the path has been clear, with no connection waiting, for idlePeriodCount periods.
	idlePeriodCount = 30

	// A clear path raises the limit by recoveryFactor up to the capacity, and by probingFactor beyond it.
	recoveryFactor, probingFactor = 1.5, 1.15
	// The capacity is capacityShare of the rate at which a queue has formed.
	capacityShare = 0.75

	// A client whose SYN is dropped backs off for up to minutes, whereas one that waits is served in its turn. Its TCP
	// handshake costs a quarter of a connection's packets, though. So the kernel passes up to maxArrivalRatio times
	// the limit, until maxQueuedSeconds of connections wait.
	maxArrivalRatio, maxQueuedSeconds = 2, 20
	minPassedShare                    = 1.0 / 256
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

// Sample describes one second of a host.
type Sample struct {
	Path        PathState
	ViewerCount int
	// QueueDelay is the delay that all viewers have in excess of the usual one, or 0.
	QueueDelay time.Duration
	// ArrivedCount connections have passed the SYN filter. AdmittedCount were let in, and QueuedCount still wait for that.
	ArrivedCount, AdmittedCount, QueuedCount int
	// HandshakeCount admitted connections began their handshake, and WaitingCount still wait for the CPU.
	HandshakeCount, WaitingCount int
}

// Limits are the outputs of a Controller. Their zero value admits everything.
type Limits struct {
	// Rate is the number of connections that are admitted in a second, or 0 for no limit.
	Rate float64
	// DroppedShare is the share of SYNs that the kernel drops.
	DroppedShare float64
}

// Controller computes the Limits. Its zero value is ready.
type Controller struct {
	Limits
	// IsSurging is true if the last period has admitted more than the guaranteed rate, or remainingSurgeCount is positive.
	IsSurging bool
	// capacity is the rate that the network has last been able to add, or 0 if that is not known.
	capacity float64
	// isFalling is true from a fall of the limit until its next rise.
	isFalling bool
	// lastPath is the last verdict other than PathUnknown.
	lastPath PathState
	// queuedPeriodCount and idleCount are the consecutive periods with a long queue, and with no use for the limit.
	queuedPeriodCount, idleCount, remainingSurgeCount int
}

// response is what one signal asks of the limit: to be multiplied by factor, but not to fall below floor.
type response struct{ factor, floor float64 }

var (
	keepLimit = response{factor: 1}
	allowRise = response{factor: math.Inf(1)}
)

func findGuaranteedRate(sample Sample) float64 {
	return float64(max(sample.ViewerCount/viewersPerGuaranteedJoin, minGuaranteedJoinRate))
}

// respondToQueue keeps the queue short during a surge.
func (c *Controller) respondToQueue(sample Sample) response {
	if sample.QueueDelay < maxQueueDelay || c.Rate == 0 && !c.IsSurging {
		c.queuedPeriodCount = 0
		if sample.QueueDelay < maxQueueDelay/2 {
			return allowRise
		}
		return keepLimit
	}
	c.remainingSurgeCount = surgePeriodCount
	c.queuedPeriodCount++
	if sample.QueueDelay >= 2*maxQueueDelay && c.queuedPeriodCount <= maxUrgentPeriodCount {
		return response{0.25, minRateLimit}
	}
	if c.queuedPeriodCount == 1 {
		// A host near its capacity has such a queue now and then, and any limit makes joiners wait for seconds.
		return keepLimit
	}
	return response{0.8, findGuaranteedRate(sample) / 2}
}

// respondToPath follows the verdict on the path to the viewers.
func (c *Controller) respondToPath(sample Sample) response {
	previousPath := c.lastPath
	if sample.Path != PathUnknown {
		c.lastPath = sample.Path
	}
	switch {
	case sample.Path == PathClear:
		return allowRise
	case sample.Path == PathQueued:
		// Connected viewers are catching up too, so the network has less capacity for joiners.
		return response{0.7, findGuaranteedRate(sample) / 2}
	case sample.Path < PathCongested || previousPath < PathCongested && c.Rate == 0:
		// A single sample may be congested by chance, and so cannot start a limit.
		return keepLimit
	case sample.Path == PathSaturated:
		// Samples are half as frequent in saturation, so each counts twice.
		return response{0.25, minRateLimit}
	}
	return response{0.5, findGuaranteedRate(sample)}
}

// lowerLimit starts from the rate that was really admitted, since a limit that is not reached has no effect.
func (c *Controller) lowerLimit(sample Sample, fall response) {
	rate := float64(sample.AdmittedCount)
	if c.Rate > 0 {
		rate = min(rate, c.Rate)
	}
	// The queue takes some periods to drain, so only the first fall says what the network can carry.
	if !c.isFalling && rate > findGuaranteedRate(sample) {
		c.capacity = capacityShare * rate
	}
	c.isFalling = true
	c.Rate = max(rate*fall.factor, fall.floor)
}

func (c *Controller) raiseLimit(sample Sample) {
	c.isFalling = false
	switch {
	case c.Rate >= c.capacity && c.capacity > 0 && float64(sample.AdmittedCount) < c.Rate/2:
		// A limit that is not in use has not been tested.
	case c.capacity == 0 || c.Rate < findGuaranteedRate(sample):
		c.Rate = max(c.Rate*recoveryFactor, findGuaranteedRate(sample)/2)
	case c.Rate < c.capacity:
		c.Rate = min(c.Rate*recoveryFactor, c.capacity)
	default:
		c.Rate *= probingFactor
	}
}

// limitToCPU leaves one period of handshakes waiting. The CPU then never idles, and no connection waits until it is evicted.
func (c *Controller) limitToCPU(sample Sample) {
	if sample.WaitingCount == 0 || c.Rate == 0 && sample.WaitingCount <= sample.HandshakeCount {
		return
	}
	handshakeRate := float64(sample.HandshakeCount)
	rate := max(handshakeRate+(handshakeRate-float64(sample.WaitingCount))/4, handshakeRate/4, minRateLimit)
	if c.Rate == 0 || rate < c.Rate {
		c.Rate = rate
	}
}

// updateDroppedShare lets as many SYNs pass as keep the queue of connections supplied.
func (c *Controller) updateDroppedShare(sample Sample) {
	freeCount := maxQueuedSeconds*c.Rate - float64(sample.QueuedCount)
	arrivalRate := min(max(c.Rate+freeCount/maxQueuedSeconds, 0), maxArrivalRatio*c.Rate)
	factor := min(arrivalRate/max(float64(sample.ArrivedCount), minRateLimit/2), 2)
	if c.lastPath == PathSaturated {
		// Few of the SYNs that pass then become connections, so ArrivedCount understates their cost.
		factor = min(factor, 0.7)
	}
	c.DroppedShare = 1 - min(max((1-c.DroppedShare)*factor, minPassedShare), 1)
}

// Update sets the Limits for the next period.
func (c *Controller) Update(sample Sample) {
	c.remainingSurgeCount = max(c.remainingSurgeCount-1, 0)
	c.IsSurging = float64(sample.AdmittedCount) > findGuaranteedRate(sample) || c.remainingSurgeCount > 0
	change := c.respondToPath(sample)
	if other := c.respondToQueue(sample); other.factor < change.factor {
		change = other
	}
	switch {
	case change.factor < 1:
		c.lowerLimit(sample, change)
	case change == allowRise && c.Rate > 0:
		c.raiseLimit(sample)
	}
	c.limitToCPU(sample)
	if c.Rate == 0 {
		return
	}
	c.updateDroppedShare(sample)
	c.idleCount++
	if c.isFalling || c.DroppedShare > 0 || sample.QueuedCount > 0 || sample.WaitingCount > sample.HandshakeCount {
		c.idleCount = 0
	}
	if c.idleCount >= idlePeriodCount {
		*c = Controller{IsSurging: c.IsSurging, lastPath: c.lastPath, remainingSurgeCount: c.remainingSurgeCount}
	}
}
