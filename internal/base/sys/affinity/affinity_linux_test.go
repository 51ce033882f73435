package affinity

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestBusyOrDelayedProcessGetsAllCPUsForAWhile(t *testing.T) {
	var packer Packer
	current := usage{at: time.Unix(1, 0)}
	for index, step := range []struct {
		elapsed, runTime, waitTime time.Duration
		expected                   bool
	}{
		{0, time.Hour, 0, false},
		{time.Second, 100 * time.Millisecond, 50 * time.Millisecond, true},
		{time.Second, 300 * time.Millisecond, 0, false},
		{unpackedTime - time.Second, 0, 0, false},
		{2 * time.Second, 0, 0, true},
		{time.Second, 10 * time.Millisecond, 150 * time.Millisecond, false},
	} {
		current = usage{current.at.Add(step.elapsed), current.runTime + step.runTime, current.waitTime + step.waitTime}
		if packed := packer.decide(current); packed != step.expected {
			t.Errorf("step %d: packed = %t, expected %t", index, packed, step.expected)
		}
	}
}

func TestUnpackingRestoresTheAffinity(t *testing.T) {
	readAffinity := func() (set unix.CPUSet) {
		testutil.RequireNoError(t, unix.SchedGetaffinity(0, &set))
		return set
	}
	var packer Packer
	original := readAffinity()
	expectedCount := original.Count()
	if expectedCount >= 2*packedCPUCount {
		expectedCount = packedCPUCount
	}
	testutil.RequireNoError(t, packer.applyAffinity(true))
	packed := readAffinity()
	testutil.RequireEqual(t, "CPUs while packed", packed.Count(), expectedCount)
	testutil.RequireNoError(t, packer.applyAffinity(false))
	testutil.RequireEqual(t, "affinity afterwards", readAffinity(), original)
}
