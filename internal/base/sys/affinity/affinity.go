// Package affinity keeps lightly loaded processes on the same few CPUs of a large host.
//
// The kernel wakes a process on whichever CPU is idle, where nothing of it is cached.
// Processes of one program that share a few CPUs keep its code and tables in their
// caches. journal/decisions/join-cost.md has the gain.
package affinity

import "time"

const (
	// packedCPUCount is the number of CPUs that usually share a last-level cache.
	packedCPUCount = 8
	// A process that runs, or waits for a CPU, for these parts of the time gets all CPUs back.
	maxRunFraction, maxWaitFraction = 0.25, 0.1
	// unpackedTime is how long it then keeps them.
	unpackedTime = 30 * time.Second
)

// usage holds the totals of a process's threads at one time.
type usage struct {
	at                time.Time
	runTime, waitTime time.Duration
}

// ReadSchedulerTimes returns how long the threads of this process have run, and waited for a CPU.
func ReadSchedulerTimes() (runTime, waitTime time.Duration, err error) {
	total, err := readUsage()
	return total.runTime, total.waitTime, err
}

// Packer moves the threads of this process. The zero value is ready, and does nothing
// except on Linux with at least twice packedCPUCount CPUs.
type Packer struct {
	system
	previous      usage
	packed        bool
	unpackedUntil time.Time
}

// Review must be called about once a second. If enabled is false, the process keeps or
// regains all of its CPUs.
func (p *Packer) Review(enabled bool) error {
	packed := false
	if enabled {
		current, err := readUsage()
		packed = err == nil && p.decide(current)
	}
	if packed == p.packed {
		return nil
	}
	p.packed = packed
	return p.applyAffinity(packed)
}

// decide reports whether the process should be packed.
func (p *Packer) decide(current usage) bool {
	previous := p.previous
	p.previous = current
	elapsed := current.at.Sub(previous.at).Seconds()
	if (current.runTime-previous.runTime).Seconds() > maxRunFraction*elapsed || (current.waitTime-previous.waitTime).Seconds() > maxWaitFraction*elapsed {
		p.unpackedUntil = current.at.Add(unpackedTime)
	}
	// A kernel without scheduler statistics reports no run time.
	return previous.runTime > 0 && current.at.After(p.unpackedUntil)
}
