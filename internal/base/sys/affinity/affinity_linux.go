package affinity

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const taskDirectory = "/proc/self/task/"

type system struct {
	// allowed is the affinity that the process had before it was packed.
	allowed unix.CPUSet
}

func readUsage() (usage, error) {
	total := usage{at: time.Now()}
	threads, err := os.ReadDir(taskDirectory)
	for _, thread := range threads {
		var runTime, waitTime time.Duration
		statistics, readErr := os.ReadFile(taskDirectory + thread.Name() + "/schedstat")
		_, scanErr := fmt.Sscan(string(statistics), &runTime, &waitTime)
		total.runTime, total.waitTime, err = total.runTime+runTime, total.waitTime+waitTime, errors.Join(err, readErr, scanErr)
	}
	return total, err
}

// applyAffinity gives every thread the first CPUs that the process may use, or all of
// them. Later threads inherit that.
func (s *system) applyAffinity(packed bool) error {
	if packed {
		if err := unix.SchedGetaffinity(0, &s.allowed); err != nil {
			return fmt.Errorf("sched_getaffinity: %w", err)
		}
	}
	if s.allowed.Count() < 2*packedCPUCount {
		return nil
	}
	selected := s.allowed
	if packed {
		selected.Zero()
		for cpu := 0; selected.Count() < packedCPUCount; cpu++ {
			if s.allowed.IsSet(cpu) {
				selected.Set(cpu)
			}
		}
	}
	threads, err := os.ReadDir(taskDirectory)
	for _, thread := range threads {
		id, parseErr := strconv.Atoi(thread.Name())
		err = errors.Join(err, parseErr, unix.SchedSetaffinity(id, &selected))
	}
	return err
}
