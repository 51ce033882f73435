//go:build linux

package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

const waveStart, waveEnd, maxWaveRecoverySeconds = 40, 100, 150

// runJoinWave fills the queue by a cut of 3 s from cutStart, as a burst does by chance.
func runJoinWave(t *testing.T, cutStart, observedSeconds int) *timeline {
	const queueTime = 10 * time.Second
	f := startService(t, noProxy)
	f.startBench(buildWorkload(waveEnd+observedSeconds,
		workload.Event{At: waveStart, Type: workload.Join, Count: 1200, Over: waveEnd - waveStart, Title: new(0)}))
	budget := f.applyBudget(queueTime, waveStart)
	f.waitForSecond(cutStart)
	f.setPacketBudget(budget/2, queueTime)
	f.waitForSecond(cutStart + 3)
	f.setPacketBudget(budget, queueTime)
	return f.finishBench()
}

func TestJoinWaveRecoversFromAFullQueue(t *testing.T) {
	t.Parallel()
	runJoinWave(t, 60, maxWaveRecoverySeconds+2*windowSeconds).checkRecovery(waveEnd, 0.95, maxWaveRecoverySeconds)
}

func TestJoinWaveRecoversFromAQueueThatFillsAtItsEnd(t *testing.T) {
	t.Parallel()
	const ceilingSeconds = 210
	line := runJoinWave(t, waveEnd-3, ceilingSeconds+2*windowSeconds)
	line.checkRecovery(waveEnd, 0.95, ceilingSeconds)
	var violation error
	if seconds := line.findRecoveryTime(waveEnd, 0.95); seconds > maxWaveRecoverySeconds {
		violation = fmt.Errorf("the recovery time is %d s, expected at most %d s", seconds, maxWaveRecoverySeconds)
	}
	testutil.ExpectBug(t, "K17", violation)
}
